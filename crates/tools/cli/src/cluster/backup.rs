//! `tidemark backup` and `tidemark restore`.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use tidemark_backup::{Archive, Backup, Cluster, Error, Follower, Restore};
use tidemark_core::{Closure, Timestamp};
use tidemark_wire::Address;

use super::link::{CallerArgs, LinkArgs, address};
use crate::client::{
    import::progress_bar,
    output::{count, or_dash, print, table},
};

/// As the other commands' `--timeout` is by default.
const VERIFY_PATIENCE: Duration = Duration::from_secs(300);
/// A seal that was lost may be logged with any time, and one that survived can be repeated without harm.
pub(super) const WHOLE_AUDIT_LOG: &str = "`tidemark seals import --audit-log LOG…` repeats the seals in the gateways' logs. Give it all of them, \
     however old, since a gateway's clock may be wrong.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the newest commits, while the cluster goes on serving
    Create {
        #[command(flatten)]
        place: Place,
        /// Then go on as `backup follow` does
        #[arg(long)]
        follow: bool,
        #[command(flatten)]
        caller: CallerArgs,
    },
    /// Add seals to a backup as they happen, until interrupted. It resumes without a gap
    Follow {
        #[command(flatten)]
        place: Place,
        /// Add those made so far, and end
        #[arg(long)]
        once: bool,
        #[command(flatten)]
        caller: CallerArgs,
    },
    /// Check every file of a backup, and say what it holds and how far its seals reach
    Verify(Place),
    /// List the backups that are followed, and how far each trails
    Followers {
        /// First take this backup off the list, when it is no longer wanted
        #[arg(long, value_name = "ID")]
        remove: Option<String>,
        #[command(flatten)]
        caller: CallerArgs,
    },
}

#[derive(clap::Args)]
pub struct Place {
    /// A folder, or s3://BUCKET/PREFIX with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION or AWS_ENDPOINT
    location: String,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    place: Place,
    /// The old cluster's log nodes, if it still runs. Its seals are then read up to the end of the restore
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = address)]
    seals_from: Vec<Address>,
    /// The old cluster's key, if it is not --cluster-key
    #[arg(long, value_name = "FILE", requires = "seals_from")]
    seals_from_key: Option<PathBuf>,
    /// Otherwise: confirms that filings sealed after the backup's seals end will be shown again
    #[arg(long, conflicts_with = "seals_from")]
    accept_missing_seals: bool,
    #[command(flatten)]
    caller: CallerArgs,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { place, follow, caller } => {
            let archive = Archive::create(&place.location, caller.timeout)?;
            let cluster = connect(&caller).await?;
            let backup = cluster.at_level(tidemark_backup::create(&cluster, archive, &progress())).await?;
            print(contents(&backup))?;
            if follow {
                drop((cluster, backup));
                return keep_following(&place, &caller).await;
            }
            print(format_args!("{} `tidemark backup follow` adds later ones.", reach(&backup)))
        }
        Command::Follow { place, once, caller } => {
            if !once {
                return keep_following(&place, &caller).await;
            }
            let backup = place.open(caller.timeout).await?;
            let cluster = connect(&caller).await?;
            print(reach(cluster.at_level(Follower::start(&cluster, backup)).await?.backup()))
        }
        Command::Verify(place) => {
            let backup = place.open(VERIFY_PATIENCE).await?;
            backup.verify(&progress()).await?;
            print(format_args!("{}\n{}\nEvery file is sound.", contents(&backup), reach(&backup)))
        }
        Command::Followers { remove, caller } => {
            let cluster = connect(&caller).await?;
            if let Some(id) = remove {
                tidemark_backup::remove_follower(&cluster, &id).await?;
            }
            let followers = tidemark_backup::followers(&cluster).await?.into_iter();
            let rows =
                followers.map(|(id, lag)| [id, or_dash(lag.keyword), or_dash(lag.dense), or_dash(lag.token)]);
            print(table(["backup", "keyword commits behind", "dense", "token"], rows))
        }
    }
}

pub async fn restore(args: RestoreArgs) -> Result<()> {
    let mut backup = args.place.open(args.caller.timeout).await?;
    let old_cluster = args.old_cluster().await?;
    if let Some(old_cluster) = &old_cluster {
        backup = old_cluster.at_level(Follower::start(old_cluster, backup)).await?.into_backup();
    }
    print(format_args!("{}\n{}", contents(&backup), reach(&backup)))?;
    // Even a follower that ran to the last cannot know what was sealed after its last round.
    ensure!(
        old_cluster.is_some() || args.accept_missing_seals,
        "the backup cannot know of seals after {}, so such a filing would be shown again. If the old cluster \
         still runs, name its log nodes with --seals-from. Otherwise add --accept-missing-seals, and after the \
         restore seal those filings in the new cluster, from the audit log or the source. {WHOLE_AUDIT_LOG}",
        backup.seals.reach()
    );
    let (cluster, progress) = (connect(&args.caller).await?, progress());
    let restore = match Restore::prepare(&cluster, &backup, &progress).await {
        Err(error @ Error::AlreadyRestored) => bail!(
            "{error}.\nIf that command was cut short, this may be left to do. {}",
            next_steps(&backup, &sealing_after_earlier_run(&backup), cluster.closure().await?, true)
        ),
        restore => restore?,
    };
    if let Some(bits) = restore.fewer_token_bits() {
        let had = backup.manifest.settings.token_bits;
        progress.suspend(|| {
            print(format_args!(
                "The backup's token vectors have {had} bits, and are rounded to this cluster's {bits}. Token scores will differ."
            ))
        })?;
    }
    let seals_missing = match &old_cluster {
        Some(old_cluster) => args.accept_missing_seals || old_cluster.may_lack_seals().await?,
        None => true,
    };
    let restore = restore.with_seals_missing(seals_missing).with_seals_from(old_cluster.as_ref());
    let seals = cluster.at_level(restore.run(&progress)).await?;
    drop(progress);
    let sealing = match seals.is_of_closed_cluster {
        true => "The old cluster was closed, so the seals that it had lost are missing here too. Seal again from the \
                 time of that loss."
            .into(),
        false => format!("Any filing that was sealed after {} must be sealed again.", seals.reach()),
    };
    let closure = cluster.closure().await?;
    print(format_args!("Restored. {}", next_steps(&backup, &sealing, closure, seals_missing)))
}

/// The backup may have been followed since that run, so its seals don't say how far those reached that were restored.
fn sealing_after_earlier_run(backup: &Backup) -> String {
    let if_closed = "If the old cluster was closed before that restore ended, the seals that it had lost are missing \
                     here too.";
    match backup.seals.is_of_closed_cluster {
        true => {
            format!("{if_closed} Seal again from the time of that loss, or of the backup if that is earlier.")
        }
        false => format!(
            "Any filing that was sealed after {} must be sealed again. {if_closed} Then go back to the time of that loss.",
            puts_reach(backup)
        ),
    }
}

/// What a restore leaves to the operator.
fn next_steps(backup: &Backup, sealing: &str, closure: Option<Closure>, may_lack_seals: bool) -> String {
    let opening = match closure {
        Some(_) => {
            " The cluster is closed to searches until you run `tidemark open`. Do so only once the seals are back and the \
             writers have caught up: the backup may have revisions that were replaced before a seal, which no delete names."
        }
        None => "",
    };
    let repeating = if may_lack_seals { format!(" {WHOLE_AUDIT_LOG}") } else { String::new() };
    format!(
        "{sealing}{opening}{repeating}\nHave the writers deliver again from {}, or from earlier if they send no \
         watermarks and were behind then. Searches count as no fresher than that until they have done so and sent \
         watermarks, or you run `tidemark staleness accept-backup`. Then check `tidemark seals withheld`.",
        puts_reach(backup)
    )
}

fn puts_reach(backup: &Backup) -> Timestamp {
    backup.complete_through().values().copied().min().unwrap_or_default()
}

impl RestoreArgs {
    async fn old_cluster(&self) -> Result<Option<Cluster>> {
        if self.seals_from.is_empty() {
            return Ok(None);
        }
        let cluster_key = self.seals_from_key.clone().or(self.caller.link.cluster_key.clone());
        let link = LinkArgs { join: self.seals_from.clone(), cluster_key };
        let old_cluster = connect(&CallerArgs { link, timeout: self.caller.timeout }).await;
        old_cluster.context("cannot read the seals of the old cluster").map(Some)
    }
}

impl Place {
    async fn open(&self, patience: Duration) -> Result<Backup> {
        Ok(Backup::open(Archive::open(&self.location, patience)?).await?)
    }
}

async fn keep_following(place: &Place, caller: &CallerArgs) -> Result<()> {
    // It outlives changes of the cluster key, and reports them as a node does.
    tracing_subscriber::fmt()
        .with_env_filter("error,audit=info")
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .log_internal_errors(false)
        .init();
    let (interrupted, mut has_started) = (super::interrupted()?, false);
    let follow = async {
        loop {
            let (backup, cluster) = (place.open(caller.timeout).await?, connect(caller).await?);
            let run = async {
                let mut follower = Follower::start(&cluster, backup).await?;
                has_started = true;
                print(format_args!("{} Following; Ctrl-C stops it.", reach(follower.backup())))?;
                Ok(follower.run().await?)
            };
            tokio::select! {
                Err(error) = cluster.at_level(run) => return Err(error),
                () = cluster.until_recovery_is_undone() => {}
            }
        }
    };
    tokio::select! {
        failure = follow => return failure,
        () = interrupted => {}
    }
    ensure!(has_started, "it was stopped before the backup had caught up");
    print("Stopped. Seals from now on are not in the backup until it is followed again.")
}

async fn connect(caller: &CallerArgs) -> Result<Cluster> {
    let (env, rpc, _) = caller.connect()?;
    Ok(Cluster::connect(env, rpc, caller.link.join.clone(), caller.timeout).await?)
}

fn progress() -> ProgressBar {
    progress_bar("{msg} {wide_bar} {human_pos}/{human_len} rows, {eta} left", 0)
}

fn contents(backup: &Backup) -> String {
    let Backup { manifest, seals, .. } = backup;
    let documents = manifest.documents();
    format!(
        "Backup {} is of commits {}, at {}. It has {} keyword, {} dense and {} token documents, {}, {} and {}.",
        manifest.id,
        backup.commits(),
        manifest.at.keyword.time,
        documents.keyword,
        documents.dense,
        documents.token,
        count(seals.count(), "delete"),
        count(seals.fact_count(), "note") + " on withheld filings",
        count(seals.rule_count(), "seal rule")
    )
}

fn reach(backup: &Backup) -> String {
    let lost = Vec::from_iter(backup.seals.lost_rules.iter().map(ToString::to_string));
    let warning = match &lost[..] {
        [] => String::new(),
        ids => format!(
            " It keeps seal rules that the cluster has lost: {}. Make them again there.",
            ids.join(", ")
        ),
    };
    let closed = match backup.seals.is_of_closed_cluster {
        true => " But the cluster was closed then, so the backup lacks the earlier seals that it had lost.",
        false => "",
    };
    format!(
        "Its seals reach commits {}, at {} ({} ago).{closed}{warning}",
        backup.seals.commits(),
        backup.seals.reach(),
        humantime::format_duration(Duration::from_secs(age(backup).as_secs()))
    )
}

fn age(backup: &Backup) -> Duration {
    let reach = SystemTime::UNIX_EPOCH + Duration::from_millis(backup.seals.reach().0.max(0) as u64);
    reach.elapsed().unwrap_or_default()
}
