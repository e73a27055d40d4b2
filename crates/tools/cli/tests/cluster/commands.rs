//! The commands, as a person runs them.

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::harness::*;

pub async fn tidemark(arguments: &[&str]) -> Result<String, String> {
    outcome(Command::new(PROGRAM).args(arguments)).await
}

#[tokio::test]
async fn the_demo_runs_to_its_end() {
    let shown = tidemark(&["demo"]).await.unwrap();
    for part in ["left out", "is gone", "filing-new", "503 too_stale", "Done."] {
        assert!(shown.contains(part), "{shown}");
    }
}

pub async fn up(arguments: &[&str]) -> Child {
    let mut command = Command::new(PROGRAM);
    // An operator's shell may name a real cluster's keys.
    command.env("TIDEMARK_CLUSTER_KEY", "other.pem").env("TIDEMARK_API_KEYS", "other.json");
    let mut up = command.args(arguments).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let said = BufReader::new(up.stdout.as_mut().unwrap()).lines().next_line().await.unwrap();
    assert!(said.unwrap().contains("ready"));
    up
}

#[tokio::test]
async fn up_stops_on_a_signal_and_reopens_its_data() {
    let folder = tempfile::tempdir().unwrap();
    let http = shape().free_addresses(1).unwrap().remove(0);
    let command = ["up", "--dir", folder.path().to_str().unwrap(), "--http", &http];
    let url = format!("http://{http}");

    let mut running = up(&[&command[..], &["--dense-dims", "4", "--token-dims", "4"]].concat()).await;
    let session = Gateway::new(url.clone()).load(&ranked(0..5)).await;
    assert!(tidemark(&command).await.unwrap_err().contains("another `tidemark up`"));
    kill_process(Pid::from_raw(running.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(running.wait().await.unwrap().success());
    assert!(tidemark(&["status", "--url", &url]).await.unwrap_err().contains("cannot reach"));

    let changed = tidemark(&[&command[..], &["--partitions", "3"]].concat()).await.unwrap_err();
    assert!(changed.contains("--partitions 2"), "{changed}");
    let _running = up(&command).await;
    assert_eq!(ids(&Gateway::new(url).search(json!({"session": session})).await), names(0..5));
}

#[tokio::test]
async fn status_and_holds_print_as_tables_or_json() {
    let cluster = Cluster::start().await;
    let run = async |arguments: &[&str]| {
        tidemark(&[&arguments[..1], &["--url", &cluster.url], &arguments[1..]].concat()).await
    };
    let status: Value = run(&["status", "--json"]).await.unwrap().parse().unwrap();
    assert_eq!(status["nodes"].as_array().unwrap().len(), 9);
    assert_eq!(run(&["status"]).await.unwrap().matches("ready").count(), 9);

    let hold: Value =
        run(&["hold", "add", "Doe v. Roe", "--for", "2days", "--json"]).await.unwrap().parse().unwrap();
    assert!(run(&["hold", "list"]).await.unwrap().contains("Doe v. Roe"));
    run(&["hold", "end", hold["id"].as_str().unwrap()]).await.unwrap();
    assert!(!run(&["hold", "list"]).await.unwrap().contains("Doe v. Roe"));
}

#[tokio::test]
async fn connection_options_go_anywhere() {
    let url = format!("http://{}", shape().free_addresses(1).unwrap()[0]);
    for line in [
        "--url URL --json hold list",
        "hold --url URL list",
        "hold list --key k --url=URL",
        "--url=URL status",
    ] {
        let error = tidemark(&line.replace("URL", &url).split(' ').collect::<Vec<_>>()).await.unwrap_err();
        assert!(error.contains(&format!("cannot reach {url}")), "{line}: {error}");
    }
}

#[tokio::test]
async fn init_runs_only_once() {
    let cluster = Cluster::start().await;
    let again =
        tidemark(&["init", "--join", &cluster.local.layout.seeds(), "--partitions", "4"]).await.unwrap_err();
    assert!(again.contains("already exists"), "{again}");
}
