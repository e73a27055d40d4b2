//! No seal is made without its audit event, whatever becomes of the log.

use std::{fs, io, process::Stdio, thread};

use serde_json::json;
use tidemark_wire::map::Settings;
use tokio::{
    net::TcpStream,
    process::{Child, Command},
};

use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::{audit_log, shown},
};

async fn small_cluster() -> Cluster {
    Cluster::start_with(Settings { partitions: 1, replicas: 1, ..SETTINGS }, |_| {}).await
}

/// Starts the first gateway again, with its log on standard error.
pub async fn restart_gateway(cluster: &mut Cluster, adjust: impl FnOnce(&mut Command)) -> Child {
    let node = cluster.node("gateway-1");
    node.kill().await;
    let mut command = Command::new(PROGRAM);
    command.args(["node", "--data"]).arg(&node.folder).args(&node.arguments).kill_on_drop(true);
    adjust(command.stderr(fs::File::options().append(true).open(&node.log_file).unwrap()));
    let child = command.spawn().unwrap();
    let address = cluster.url.trim_start_matches("http://");
    eventually("the gateway listens", async || TcpStream::connect(address).await.ok()).await;
    eventually("the gateway is back", async || cluster.try_search(json!({})).await.ok()).await;
    child
}

#[tokio::test]
async fn a_gateway_whose_log_is_stalled_refuses_deletes_and_nothing_else() {
    let mut cluster = small_cluster().await;
    let (mut reader, writer) = io::pipe().unwrap();
    let _gateway = restart_gateway(&mut cluster, |command| _ = command.stderr(Stdio::from(writer))).await;
    cluster.load(&[Filing::ranked(0)]).await;
    // Its events are more than a pipe holds.
    let request = json!({"ops": deletes(0..10_000, 1)});
    cluster.try_write("keyword", request.clone()).await.unwrap_err().assert(503, "unavailable", "audit log");
    cluster.load(&[Filing::ranked(1)]).await;
    assert_eq!(shown(&cluster).await, names(0..2));

    thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
    eventually("deletes are taken", async || cluster.try_write("keyword", request.clone()).await.ok()).await;
    assert_eq!(shown(&cluster).await, names([]));
}

#[tokio::test]
async fn a_quieter_level_leaves_the_audit_log_on() {
    let mut cluster = small_cluster().await;
    let _gateway = restart_gateway(&mut cluster, |command| _ = command.env("TIDEMARK_LOG", "warn")).await;
    cluster.write("keyword", deletes([0], 1)).await;
    assert_says(&audit_log(&cluster), &[&format!("{:?}@1", name(0))]);
}

#[tokio::test]
async fn a_log_that_is_moved_away_goes_on_in_a_new_file_and_an_import_misses_no_file() {
    let (mut old, new) = tokio::join!(small_cluster(), small_cluster());
    let (desk, live) = (Desk::new(), old.node("gateway-1").log_file.clone());
    for (rank, file) in ["first", "second", "third"].into_iter().enumerate() {
        old.write("keyword", deletes([rank], 1)).await;
        let has_outcome =
            async || fs::read_to_string(&live).unwrap().contains("outcome=commit").then_some(());
        eventually("the outcome is logged", has_outcome).await;
        fs::copy(&live, desk.path().join(file)).unwrap();
        fs::remove_file(&live).unwrap();
    }
    new.load(&ranked(0..4)).await;
    let failure = desk.run(&new, "seals import --audit-log first third").await.unwrap_err();
    assert_says(&failure, &["all else was imported", "lack"]);
    assert_eq!(shown(&new).await, names([1, 3]));
    desk.run(&new, "seals import --logs-are-whole --audit-log third first second first").await.unwrap();
    assert_eq!(shown(&new).await, names([3]));
}

#[tokio::test]
async fn an_import_that_lacks_a_gateways_last_file_fails() {
    let (mut old, new) = tokio::join!(small_cluster(), small_cluster());
    let (desk, live) = (Desk::new(), old.node("gateway-1").log_file.clone());
    let first = live.with_file_name("moved");
    old.write("keyword", deletes([0], 1)).await;
    fs::rename(&live, &first).unwrap();
    old.write("keyword", deletes([1], 1)).await;
    let import = format!("seals import --audit-log {}", first.display());
    assert_says(&desk.run(&new, &import).await.unwrap_err(), &["all else was imported", "after the file"]);
    desk.run(&new, &format!("{import} {}", live.display())).await.unwrap();
}

#[tokio::test]
async fn a_copy_of_a_log_counts_as_whole_only_by_a_stop_or_the_operators_word() {
    let (mut old, new) = tokio::join!(small_cluster(), small_cluster());
    let (desk, live) = (Desk::new(), old.node("gateway-1").log_file.clone());
    let import_copy = async |options: &str| {
        fs::copy(&live, desk.path().join("copy")).unwrap();
        desk.run(&new, &format!("seals import {options}--audit-log copy")).await
    };
    new.load(&ranked(0..3)).await;
    old.write("keyword", deletes([0], 1)).await;
    assert_says(
        &import_copy("").await.unwrap_err(),
        &["all was imported", "copy, after 2", "--logs-are-whole"],
    );
    assert_eq!(shown(&new).await, names([1, 2]));

    old.node("gateway-1").kill().await;
    import_copy("").await.unwrap_err();
    import_copy("--logs-are-whole ").await.unwrap();
    desk.run(&new, &format!("seals import --audit-log {}", live.display())).await.unwrap();

    let mut gateway =
        restart_gateway(&mut old, |it| _ = it.arg("--stop-with-stdin").stdin(Stdio::piped())).await;
    old.write("keyword", deletes([1], 1)).await;
    import_copy("").await.unwrap_err();
    assert!(gateway.wait().await.unwrap().success(), "waiting closes its input");
    import_copy("").await.unwrap();
    assert_eq!(shown(&new).await, names([2]));
}

#[tokio::test]
async fn after_a_forced_recovery_an_import_needs_the_newest_log_of_every_gateway() {
    let (mut cluster, desk) = (small_cluster().await, Desk::new());
    let [first, second] = ["gateway-1", "gateway-2"].map(|name| cluster.node(name).log_file.clone());
    let [first_address, second_address] =
        ["gateway-1", "gateway-2"].map(|name| cluster.node(name).plan.address.to_string());
    let mut gateway =
        restart_gateway(&mut cluster, |it| _ = it.arg("--stop-with-stdin").stdin(Stdio::piped())).await;
    assert!(gateway.wait().await.unwrap().success(), "waiting closes its input");
    let early = desk.path().join("early");
    fs::copy(&first, &early).unwrap();
    let _gateway = restart_gateway(&mut cluster, |_| {}).await;
    crate::backup::replays::force_recovery(&mut cluster).await;
    let is_back = async || {
        let status = cluster.get("/v1/status").await.ok()?;
        let mut nodes = status["nodes"].as_array()?.iter();
        nodes.any(|it| it["address"] == first_address && it["state"] == "ready").then_some(())
    };
    eventually("the status lists the gateway", is_back).await;

    let import = async |options: &str, logs: &[&std::path::PathBuf]| {
        let logs = Vec::from_iter(logs.iter().map(|it| it.display().to_string())).join(" ");
        desk.run(&cluster, &format!("seals import {options}--audit-log {logs}")).await
    };
    assert_says(&import("", &[&first]).await.unwrap_err(), &[&format!("{second_address} has no log")]);
    assert_says(
        &import("", &[&early, &second]).await.unwrap_err(),
        &[&format!("{first_address} is running")],
    );
    import("--logs-are-whole ", &[&early]).await.unwrap();
    import("", &[&first, &second]).await.unwrap();
}

#[tokio::test]
async fn an_import_repeats_no_delete_that_the_log_refused() {
    let mut cluster = small_cluster().await;
    let session = cluster.load(&ranked(0..1)).await;
    for rank in 1..4 {
        cluster.load(&[Filing::ranked(rank)]).await;
    }
    let late = json!({"ops": deletes([0], 1), "session": session, "land_within": 2});
    assert_eq!(cluster.try_write("keyword", late).await.unwrap_err().status, 503);
    let import = format!("seals import --audit-log {}", cluster.node("gateway-1").log_file.display());
    Desk::new().run(&cluster, &import).await.unwrap();
    assert_eq!(shown(&cluster).await, names(0..4));
}

#[tokio::test]
async fn a_seal_by_filter_is_logged_when_it_is_placed() {
    let cluster = small_cluster().await;
    cluster.post("/v1/seal-orders", json!({"filter": {"party": "Informant"}, "through": 7})).await.unwrap();
    let log = audit_log(&cluster);
    let mut by_callers = log.lines().filter(|line| line.contains("key="));
    assert!(by_callers.any(|line| line.contains("about to place seal order") && line.ends_with("through 7")));
    assert!(!log.contains("Informant"));
}
