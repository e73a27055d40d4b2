//! What the audit log records, whatever becomes of the gateway.

use std::{fs, io::Write, path::PathBuf};

use serde_json::json;
use tidemark_wire::map::Settings;
use tokio::process::{Child, Command};

use crate::{
    analyst::{Desk, assert_says},
    audit_faults::restart_gateway,
    harness::*,
    seals::{audit_log, in_docket, shown},
};

fn has_event(log: &str, parts: &[&str]) -> bool {
    log.lines().any(|line| line.contains(" audit: ") && parts.iter().all(|part| line.contains(part)))
}

#[tokio::test]
async fn a_delete_is_named_before_it_is_sent_to_the_log() {
    let mut cluster = Cluster::start().await;
    cluster.load(&[Filing::ranked(0)]).await;
    let request = json!({"ops": [{"op": "delete", "id": "unanswered", "revision": 1}]});
    for voter in ["log-1", "log-2", "log-3"] {
        cluster.node(voter).kill().await;
    }
    let named = async {
        while !audit_log(&cluster).contains("unanswered") {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        () = named => {}
        _ = cluster.post("/v1/indexes/keyword/write", request) => {}
    }
    assert!(has_event(&audit_log(&cluster), &["about to delete", "\"unanswered\"@1"]));
}

#[tokio::test]
async fn deletes_and_rules_are_repeated_by_what_the_log_says() {
    let plain = ["Pen\u{303}a", "No.\u{a0}24-1138", "ศาลฎีกา", "O'Brien"];
    let escaped = ["CA1\\2019", "a\"@1 \"b", "nul\0", "x\nforged", "x\u{85}forged", "x\u{2028}forged"];
    let ids = [&plain[..], &escaped].concat();
    let (old, new) = tokio::join!(Cluster::start(), Cluster::start());
    let ops = Vec::from_iter(ids.iter().map(|id| json!({"op": "delete", "id": id, "revision": 7})));
    old.post("/v1/indexes/keyword/write", json!({"ops": ops})).await.unwrap();
    let rule = old.post("/v1/seal-rules", json!({"filter": {"docket": ids}})).await.unwrap();
    let log = audit_log(&old);
    assert!(!log.split(['\n', '\u{85}', '\u{2028}']).any(|line| line.starts_with("forged")));
    let subject = |action| {
        let line = log.lines().find(|line| line.contains(action)).unwrap();
        line.split_once("subject=").unwrap().1.split_once(' ').unwrap().1
    };

    let entries = Vec::from_iter(subject("about to delete").split_terminator("@7").map(str::trim));
    let (keys, quoted): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| entry.starts_with("key:"));
    let names = quoted.iter().filter(|entry| !entry.contains('\\')).map(|entry| entry.trim_matches('"'));
    let seal = async |words: &[&str]| {
        outcome(Command::new(PROGRAM).args(["seal", "--url", &new.url]).args(words)).await.unwrap()
    };
    seal(&Vec::from_iter(names.chain(keys).chain(["--through", "7"]))).await;
    let read = new.read("keyword", json!({"ids": ids, "session": new.load(&[]).await})).await;
    for (place, id) in ids.iter().enumerate() {
        assert_eq!(read["documents"][place]["deleted_revision"], 7, "{id:?}");
        assert_eq!(serde_json::from_str::<String>(quoted[place]).unwrap(), *id);
    }

    let made = seal(&["--forever", "--filter", subject("about to add seal rule")]).await;
    assert!(made.contains(rule["rule"]["id"].as_str().unwrap()));
}

#[tokio::test]
async fn a_long_list_is_logged_once_and_its_deletes_are_made_again_from_rotated_files() {
    let small = Settings { partitions: 1, replicas: 1, ..SETTINGS };
    let (mut old, new) =
        tokio::join!(Cluster::start_with(small.clone(), |_| {}), Cluster::start_with(small, |_| {}));
    old.write("keyword", deletes(0..1000, 7)).await;
    let log = audit_log(&old);
    assert_eq!(log.matches(&format!("{:?}@7", name(1))).count(), 1);
    assert!(has_event(&log, &[&format!("{:?}@7 and the rest", name(0)), "outcome=commit "]));

    let gateway = old.node("gateway-1");
    gateway.kill().await;
    let mut file = fs::File::options().append(true).open(&gateway.log_file).unwrap();
    file.write_all(format!("{:1023}\n", "").repeat(64 << 10).as_bytes()).unwrap();
    gateway.start().unwrap();
    let folder = gateway.log_file.parent().unwrap().to_owned();
    let rotated = eventually("the full log is compressed", async || {
        let mut paths = fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.extension().is_some_and(|it| it == "zst"))
    })
    .await;
    assert!(!audit_log(&old).contains("about to delete"));

    let live = old.node("gateway-1").log_file.display();
    Desk::new().run(&new, &format!("seals import --audit-log {} {live}", rotated.display())).await.unwrap();
    let read = new.read("keyword", json!({"ids": names(0..1000), "session": new.load(&[]).await})).await;
    assert!((0..1000).all(|place| read["documents"][place]["deleted_revision"] == 7));
}

#[tokio::test]
async fn holds_that_an_erasure_ends_and_admins_reads_are_recorded() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&[Filing::ranked(0)]).await;
    let hold = cluster.post("/v1/holds", json!({"ttl_seconds": 3600, "session": session})).await.unwrap();
    cluster.write("keyword", deletes(0..1, 1)).await;
    cluster.post("/v1/erasures", json!({})).await.unwrap();
    let id = hold["id"].as_str().unwrap();
    let mut logs = cluster.local.nodes.iter().map(|node| &node.log_file);
    eventually("the hold's end is recorded", async || {
        let is_recorded = |file| has_event(&fs::read_to_string(file).unwrap(), &["end hold", id, "done"]);
        logs.clone().any(is_recorded).then_some(())
    })
    .await;

    cluster.get("/v1/seal-rules").await.unwrap();
    assert!(logs.any(|file| has_event(&fs::read_to_string(file).unwrap(), &["/v1/seal-rules", "key="])));
}

#[tokio::test]
async fn a_rule_whose_lift_has_no_outcome_stands_and_is_named() {
    let small = Settings { partitions: 1, replicas: 1, retention_ms: 1000, ..SETTINGS };
    let (old, new) =
        tokio::join!(Cluster::start_with(small.clone(), |_| {}), Cluster::start_with(small, |_| {}));
    let desk = Desk::new();
    let on_backup = async |words: &[&str], cluster: &Cluster| {
        let join = format!("--join={}", cluster.local.layout.seeds());
        outcome(Command::new(PROGRAM).args(words).arg(desk.path().join("backup")).arg(join)).await.unwrap()
    };
    let session = old.load(&[in_docket(0, 1, "sealed"), in_docket(1, 1, "open")]).await;
    let cited = old.search(json!({"receipt": true, "session": session})).await;
    on_backup(&["backup", "create"], &old).await;
    let session = old.load(&[in_docket(0, 2, "open")]).await;
    old.outlive(&commits(&old.search(json!({"session": session})).await)).await;
    let made = desk.json(&old, "seal --where docket=sealed --forever").await;
    desk.run(&old, &format!("seals lift {}", made["rule"]["id"].as_str().unwrap())).await.unwrap();
    let whole_log = async || Some(audit_log(&old)).filter(|log| log.contains("outcome=lifted"));
    let log = eventually("the lift is logged", whole_log).await;
    let until_killed = log.split_inclusive('\n').take_while(|line| !line.contains("audit: withhold from"));
    fs::write(desk.path().join("log"), String::from_iter(until_killed)).unwrap();

    on_backup(&["restore", "--accept-missing-seals"], &new).await;
    let said = desk.run(&new, "seals import --logs-are-whole --audit-log log").await.unwrap();
    assert_says(&said, &["whether these rules were lifted, so they stand", r#"{"docket":["sealed"]}"#]);
    new.load(&[in_docket(0, 2, "open"), in_docket(2, 1, "sealed")]).await;
    crate::closure::open(&new).await;
    crate::deciding::release(&new, &[0, 2]).await;
    assert_eq!(shown(&new).await, names(0..3));
    let opened = new.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!(ids(&opened), names([1]));

    fs::write(desk.path().join("log"), log).unwrap();
    desk.run(&new, "seals import --logs-are-whole --audit-log log").await.unwrap();
    assert_eq!(desk.json(&new, "seals rules").await["rules"], json!([]));
}

fn faketime() -> Option<PathBuf> {
    let folders = fs::read_dir("/usr/lib").ok()?.flatten();
    folders.map(|folder| folder.path().join("faketime/libfaketimeMT.so.1")).find(|path| path.exists())
}

/// Starts the first gateway again, with a clock that is an hour behind.
async fn set_clock_back(cluster: &mut Cluster) -> Child {
    let set_back = |command: &mut Command| {
        match faketime() {
            Some(library) => drop(command.env("LD_PRELOAD", library)),
            None => eprintln!("skipped the wrong clock: libfaketime is not installed"),
        }
        command.envs([("FAKETIME", "-3600"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1"), ("NO_FAKE_STAT", "1")]);
    };
    restart_gateway(cluster, set_back).await
}

/// Steps 2 and 4 of the runbook "Opening a closed cluster".
async fn repeat_all(log: &str, desk: &Desk, cluster: &Cluster) {
    std::fs::write(desk.path().join("gateways.log"), log).unwrap();
    desk.run(cluster, "seals import --logs-are-whole --audit-log gateways.log").await.unwrap();
}

#[tokio::test]
async fn repeating_the_whole_log_makes_the_lost_seals_of_a_slow_clock_and_no_others() {
    let small = Settings { partitions: 1, replicas: 1, retention_ms: 1000, ..SETTINGS };
    let (mut old, new) =
        tokio::join!(Cluster::start_with(small.clone(), |_| {}), Cluster::start_with(small, |_| {}));
    let (desk, folder) = (Desk::new(), tempfile::tempdir().unwrap());
    let _gateway = set_clock_back(&mut old).await;
    let on_backup = async |words: &[&str], cluster: &Cluster| {
        let join = format!("--join={}", cluster.local.layout.seeds());
        outcome(Command::new(PROGRAM).args(words).arg(folder.path()).arg(join)).await.unwrap()
    };
    let seal_and_lift = async |docket| {
        let made = desk.json(&old, &format!("seal --where docket={docket} --forever")).await;
        desk.run(&old, &format!("seals lift {}", made["rule"]["id"].as_str().unwrap())).await.unwrap();
    };
    let cite_and_edit = async |ranks: &[usize]| {
        let cited = old.search(json!({"receipt": true, "session": old.load(&[]).await})).await;
        let session = old.load(&Vec::from_iter(ranks.iter().map(|&rank| in_docket(rank, 2, "open")))).await;
        old.outlive(&commits(&old.search(json!({"session": session})).await)).await;
        cited["receipt"].clone()
    };

    // These seals survive. Filing 0 is redacted, and 1 and 2 come to dockets that are no longer sealed.
    old.load(&[in_docket(0, 1, "redacted")]).await;
    let rule = crate::deciding::make_rule(&old, "redacted", "--through 1").await;
    crate::deciding::lift(&old, &rule).await;
    seal_and_lift("reopened").await;
    old.load(&[in_docket(0, 2, "redacted"), in_docket(1, 1, "redacted"), in_docket(2, 1, "reopened")]).await;
    old.load(&[in_docket(3, 1, "open"), in_docket(4, 1, "lifted")]).await;
    let receipt = cite_and_edit(&[1, 2, 4]).await;
    on_backup(&["backup", "create"], &old).await;
    // These are lost.
    seal_and_lift("lifted").await;
    desk.run(&old, &format!("seal {} --forever", name(3))).await.unwrap();
    let is_logged = async || has_event(&audit_log(&old), &[&format!("{:?}@", name(3))]).then_some(());
    eventually("the last seal is logged", is_logged).await;

    assert_says(&on_backup(&["restore", "--accept-missing-seals"], &new).await, &["however old"]);
    repeat_all(&audit_log(&old), &desk, &new).await;
    crate::closure::open(&new).await;
    for cluster in [&old, &new] {
        assert_eq!(shown(cluster).await, names([0, 1, 2, 4]));
    }
    let cited = async |cluster: &Cluster| {
        ids(&cluster.post("/v1/receipts/open", json!({"receipt": receipt})).await.unwrap())
    };
    assert_eq!(cited(&old).await, names([0, 1, 2]));
    assert_eq!(cited(&new).await, names([0, 1, 2]));

    repeat_all(&audit_log(&old), &desk, &old).await;
    assert_eq!((shown(&old).await, cited(&old).await), (names([0, 1, 2, 4]), names([0, 1, 2])));
}
