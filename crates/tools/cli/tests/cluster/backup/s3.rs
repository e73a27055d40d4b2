//! SeaweedFS, a real S3-compatible server, on a loopback address of its own.

use std::{fs, io::ErrorKind, path::Path};

use serde_json::json;
use tempfile::TempDir;
use tokio::{
    net::TcpStream,
    process::{Child, Command},
};

use super::Place;
use crate::harness::{eventually, shape};

/// Where `.ci/run` puts it. Otherwise it is looked for on the path.
const INSTALLED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../target/s3/bin/weed");
const SERVICES: [&str; 4] = ["s3", "master", "volume", "filer"];

pub struct Server {
    pub place: Place,
    /// It makes these outside its folder, and leaves them when it is killed.
    sockets: Vec<String>,
    _process: Child,
    _folder: TempDir,
}

impl Server {
    /// `None` if SeaweedFS is not installed.
    pub async fn start() -> Option<Self> {
        let (folder, shape) = (tempfile::tempdir().unwrap(), shape());
        let credentials = json!([{"accessKey": "test", "secretKey": "test-secret"}]);
        let identity = json!({"name": "test", "credentials": credentials, "actions": ["Admin"]});
        fs::write(folder.path().join("s3.json"), json!({"identities": [identity]}).to_string()).unwrap();

        let mut command = Command::new(if Path::new(INSTALLED).exists() { INSTALLED } else { "weed" });
        command.current_dir(&folder).env_clear().envs(std::env::var("PATH").map(|path| ("PATH", path)));
        command.args([
            "-logtostderr",
            "server",
            "-dir=.",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=64",
        ]);
        command.args(["-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock"]);
        command.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"]);
        command.args([format!("-ip={}", shape.host), format!("-ip.bind={}", shape.host)]);
        let addresses = shape.free_addresses(2 * SERVICES.len()).unwrap();
        let mut sockets = Vec::new();
        for (service, pair) in SERVICES.into_iter().zip(addresses.chunks(2)) {
            let port = |place: usize| pair[place].rsplit_once(':').unwrap().1;
            sockets.push(format!("/tmp/seaweedfs-{service}-grpc-{}.sock", port(1)));
            command
                .arg(format!("-{service}.port={}", port(0)))
                .arg(format!("-{service}.port.grpc={}", port(1)));
        }
        let log = fs::File::create(folder.path().join("log")).unwrap();
        let mut process =
            match command.stdout(log.try_clone().unwrap()).stderr(log).kill_on_drop(true).spawn() {
                Err(error) if error.kind() == ErrorKind::NotFound => return None,
                started => started.unwrap(),
            };
        let listening = async || {
            let log = || fs::read_to_string(folder.path().join("log")).unwrap();
            assert!(process.try_wait().unwrap().is_none(), "SeaweedFS exited: {}", log());
            TcpStream::connect(&addresses[0]).await.ok()
        };
        eventually("SeaweedFS listens", listening).await;

        // The server makes a bucket at its first write.
        let place = Place::s3(&addresses[0]);
        Some(Self { place, sockets, _process: process, _folder: folder })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.sockets.iter().for_each(|socket| drop(fs::remove_file(socket)));
    }
}
