//! One node's process.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tidemark_wire::map::Role;
use tokio::{
    process::{Child, Command},
    time::timeout,
};

use crate::NodePlan;

/// After this a node is killed, which loses nothing.
const STOP_PATIENCE: Duration = Duration::from_secs(5);

pub struct Node {
    pub plan: NodePlan,
    pub folder: PathBuf,
    pub log_file: PathBuf,
    /// Passed to `tidemark node` at the next start.
    pub arguments: Vec<String>,
    /// Variables to set for it then.
    pub environment: Vec<(&'static str, &'static str)>,
    program: PathBuf,
    http: Option<String>,
    child: Option<Child>,
    /// Where in the log file its latest run begins.
    log_start: usize,
}

impl Node {
    pub(crate) fn new(
        program: &Path,
        root: &Path,
        plan: NodePlan,
        seeds: &str,
        http: Option<String>,
    ) -> Self {
        let role = match plan.role {
            Role::Log => "log",
            Role::Shard => "shard",
            Role::Gateway => "gateway",
        };
        let mut arguments =
            vec![format!("--role={role}"), format!("--listen={}", plan.address), format!("--join={seeds}")];
        arguments.extend(http.iter().map(|http| format!("--http={http}")));
        let (folder, log_file) = (root.join(&plan.name), root.join(format!("{}.log", plan.name)));
        Self {
            plan,
            folder,
            log_file,
            arguments,
            environment: Vec::new(),
            program: program.into(),
            http,
            child: None,
            log_start: 0,
        }
    }

    pub fn url(&self) -> Option<String> {
        self.http.as_ref().map(|address| format!("http://{address}"))
    }

    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref()?.id()
    }

    pub fn start(&mut self) -> Result<()> {
        let log = fs::File::options().create(true).append(true).open(&self.log_file);
        let log = log.with_context(|| format!("cannot write {}", self.log_file.display()))?;
        self.log_start = log.metadata()?.len() as usize;
        let mut command = Command::new(&self.program);
        command.args(["node", "--stop-with-stdin", "--data"]).arg(&self.folder).args(&self.arguments);
        // Those are another cluster's keys. This one stays on loopback, and is called without any.
        command.env_remove("TIDEMARK_CLUSTER_KEY").env_remove("TIDEMARK_API_KEYS");
        // No load balancer stands in front of it.
        command.env("TIDEMARK_DRAIN", "0s");
        command.env("TIDEMARK_LOG_FILE", &self.log_file).envs(self.environment.iter().copied());
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log);
        // In a group of its own, Ctrl-C reaches only the parent, which stops the nodes in order.
        command.process_group(0).kill_on_drop(true);
        self.child = Some(command.spawn().with_context(|| format!("cannot start {}", self.plan.name))?);
        Ok(())
    }

    pub async fn stop(&mut self) {
        self.ask_to_stop();
        if let Some(child) = &mut self.child {
            let _ = timeout(STOP_PATIENCE, child.wait()).await;
        }
        self.kill().await;
    }

    /// As in a crash.
    pub async fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill().await;
        }
    }

    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
    }

    pub fn resume(&mut self) {
        self.signal(Signal::CONT);
    }

    /// Says that the node exited, with its error or else the end of its log.
    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log_file).unwrap_or_default();
        let lines = || log.get(self.log_start..).unwrap_or(&log).lines().filter(|line| !line.is_empty());
        // The node's other tasks may log a little more before it ends.
        let error = lines().rfind(|line| line.starts_with("tidemark: "));
        let last = error.or_else(|| lines().next_back()).unwrap_or("it logged nothing");
        format!("{} exited: {last} (see {})", self.plan.name, self.log_file.display())
    }

    pub(crate) fn ask_to_stop(&mut self) {
        self.signal(Signal::TERM);
    }

    pub(crate) fn has_just_exited(&mut self) -> bool {
        self.child.take_if(|child| matches!(child.try_wait(), Ok(Some(_)))).is_some()
    }

    fn signal(&self, signal: Signal) {
        // A child keeps its id until it is reaped, so this can't reach another process.
        if let Some(pid) = self.pid().and_then(|pid| Pid::from_raw(pid as i32)) {
            let _ = kill_process(pid, signal);
        }
    }
}
