//! The op `patch`, and `tidemark patch`.

use std::{cell::Cell, sync::Arc, time::Duration};

use futures::future::join_all;
use serde_json::{Value, json};
use tidemark_client::{
    Client, ClientOptions,
    api::{Fields, Op},
};
use tidemark_core::Revision;

use crate::{
    analyst::{Desk, assert_says},
    crowding::{LOOK_UP_TIMEOUT, READ_TIMEOUT},
    harness::*,
    imports::proxy_after,
};

async fn stamp(gateway: &Gateway) -> Value {
    gateway.write("keyword", json!([])).await["commit"].take()
}

fn op(rank: usize, change: Value) -> Value {
    with(json!({"op": "patch", "id": name(rank), "revision": 1}), change)
}

async fn send(gateway: &Gateway, stamp: &Value, ops: Value) -> Result<Value, Refused> {
    gateway.try_write("keyword", json!({"ops": ops, "stamp": stamp})).await
}

async fn set(gateway: &Gateway, rank: usize, fields: Value) -> Result<Value, Refused> {
    send(gateway, &stamp(gateway).await, json!([op(rank, json!({"set": fields}))])).await
}

async fn read_of(gateway: &Gateway, rank: usize) -> Value {
    json!({"ids": [name(rank)], "session": format!("{}.0.0", stamp(gateway).await)})
}

async fn held(gateway: &Gateway, rank: usize) -> Value {
    gateway.read("keyword", read_of(gateway, rank).await).await["documents"][0].take()
}

async fn held_large(cluster: &Cluster, rank: usize) -> Value {
    let read = read_of(cluster, rank).await;
    cluster.post_heavy("/v1/indexes/keyword/read", read, READ_TIMEOUT).await.unwrap()["documents"][0].take()
}

#[tokio::test]
async fn a_patch_changes_fields_as_a_correction_does_and_no_late_copy_undoes_a_later_one() {
    let cluster = Cluster::start().await;
    let before = cluster.search(json!({"session": cluster.load(&ranked(0..3)).await})).await;
    let (first, early) =
        (json!([op(1, json!({"set": {"status": "open"}, "unset": ["rank"]}))]), stamp(&cluster).await);
    let saved = send(&cluster, &early, first.clone()).await.unwrap();
    let open = json!({"filter": {"status": "open"}, "same_revision": true, "session": saved["session"]});
    assert_eq!(ids(&cluster.search(open).await), names([1]));
    let new = json!({"text": "immunity", "since": before["session"], "session": saved["session"]});
    assert_eq!(ids(&cluster.post("/v1/search", new).await.unwrap()), names([1]));
    assert_eq!(cluster.search(json!({"at": commits(&before)})).await["hits"], before["hits"]);
    let now = held(&cluster, 1).await;
    assert_eq!(now["fields"], json!({"court": "ca1", "status": "open"}));
    assert_eq!(now["text"], Filing::ranked(1).text);

    // A retry changes nothing, and so passes until a later patch has changed its field.
    set(&cluster, 1, json!({"judge": "Lynch"})).await.unwrap();
    send(&cluster.gateways[1], &early, first.clone()).await.unwrap();
    set(&cluster, 1, json!({"status": "closed"})).await.unwrap();
    send(&cluster, &early, first).await.unwrap_err().assert(409, "needs_stamp", "ops[0]");
    assert_eq!(
        held(&cluster, 1).await["fields"],
        json!({"court": "ca1", "status": "closed", "judge": "Lynch"})
    );

    // A patch that changes nothing still stops an earlier one.
    let abandoned = stamp(&cluster).await;
    set(&cluster, 2, json!({"court": "ca1"})).await.unwrap();
    let late = send(&cluster, &abandoned, json!([op(2, json!({"set": {"court": "ca9"}}))])).await;
    late.unwrap_err().assert(409, "needs_stamp", "later");
}

#[tokio::test]
async fn a_patch_sees_a_change_of_its_field_that_has_an_older_stamp_or_was_set_back() {
    let cluster = Cluster::start().await;
    cluster.load(&ranked(0..3)).await;
    let (older, first) = (stamp(&cluster).await, stamp(&cluster).await);
    let court = |rank, court: &str| op(rank, json!({"set": {"court": court}}));
    let before = held(&cluster, 1).await["fields"]["court"].take();
    send(&cluster, &older, json!([court(0, "corrected")])).await.unwrap();
    for fields in
        [json!({"a": 1}), json!({"court": "for a while"}), json!({"court": before}), json!({"a": 2})]
    {
        set(&cluster, 1, fields).await.unwrap();
        set(&cluster, 2, json!({"other": stamp(&cluster).await})).await.unwrap();
    }
    send(&cluster, &first, json!([court(0, "late")])).await.unwrap_err().assert(409, "needs_stamp", "later");
    let ops = [0, 1, 2].map(|rank| court(rank, "late"));
    let again = json!({"ops": ops, "stamp": stamp(&cluster).await, "first_stamp": first});
    assert_eq!(cluster.try_write("keyword", again).await.unwrap()["lost"], json!(names([0, 1])));
    for (rank, court) in [json!("corrected"), before, json!("late")].into_iter().enumerate() {
        assert_eq!(held(&cluster, rank).await["fields"]["court"], court);
    }
}

#[tokio::test]
async fn a_batch_that_is_sent_again_sees_the_changes_from_before_and_after_its_last_attempt() {
    let cluster = Cluster::start().await;
    cluster.load(&ranked(0..3)).await;
    let first = stamp(&cluster).await;
    let set_and_unset = async |rank| {
        set(&cluster, rank, json!({"status": "for a while"})).await.unwrap();
        let unset = json!([op(rank, json!({"unset": ["status"]}))]);
        send(&cluster, &stamp(&cluster).await, unset).await.unwrap();
    };
    let ops = [0, 1, 2].map(|rank| op(rank, json!({"set": {"status": "late"}})));
    set_and_unset(0).await;
    // This one searches, and then fails over a field's name.
    let mut failing = ops.clone();
    failing[2] = op(2, json!({"set": {"COURT": "ca1"}}));
    let attempt = async |ops| {
        cluster
            .try_write("keyword", json!({"ops": ops, "stamp": stamp(&cluster).await, "first_stamp": first}))
            .await
    };
    attempt(failing).await.unwrap_err().assert(400, "invalid_request", "COURT");
    set_and_unset(1).await;
    assert_eq!(attempt(ops).await.unwrap()["lost"], json!(names([0, 1])));
    assert_eq!(held(&cluster, 2).await["fields"]["status"], "late");
}

#[tokio::test]
async fn patches_and_corrections_that_meet_lose_nothing_unreported() {
    let cluster = Cluster::start().await;
    cluster.load(&ranked(0..21)).await;
    let patch = async |gateway: usize, rank, field: String| {
        let ops =
            vec![Op::patch(name(rank), Revision(1), Fields::from_value(&json!({field: 1})).unwrap(), vec![])];
        cluster.gateways[gateway % 2].client.patch(ops, PATIENCE).await.unwrap();
    };
    join_all((0..8).map(|writer| patch(writer, 20, format!("field-{writer}")))).await;
    assert_eq!(held(&cluster, 20).await["fields"].as_object().unwrap().len(), 2 + 8);

    // Each correction has a lower stamp than the patch, and comes a little later than the last one did.
    let race = async |rank: usize| {
        let corrected = Filing { text: "corrected".into(), ..Filing::ranked(rank) };
        let (lower, higher) = (stamp(&cluster).await, stamp(&cluster).await);
        let correct = async {
            tokio::time::sleep(Duration::from_millis(3 * rank as u64)).await;
            send(&cluster.gateways[1], &lower, json!([corrected.put("keyword")])).await.unwrap()
        };
        let (correction, patched) =
            tokio::join!(correct, send(&cluster, &higher, json!([op(rank, json!({"set": {"seen": true}}))])));
        patched.unwrap();
        let now = held(&cluster, rank).await;
        assert_eq!(now["fields"]["seen"], true);
        assert_eq!(now["text"] == "corrected", correction.get("lost").is_none(), "{now} after {correction}");
    };
    for rank in 0..20 {
        race(rank).await;
    }
}

#[tokio::test]
async fn no_field_goes_back_while_nodes_fail() {
    let mut cluster = Cluster::start().await;
    cluster.load(&ranked(0..1)).await;
    let (urls, reader, is_over) = (cluster.local.urls(), Gateway::new(cluster.url.clone()), Cell::new(false));
    let count_up = async |writer: usize| {
        let (client, field) = (Client::new(&ClientOptions::new(&urls)).unwrap(), format!("field-{writer}"));
        let mut saved = 0;
        for value in 1.. {
            let set = Fields::from_value(&json!({&field: value})).unwrap();
            let began = std::time::Instant::now();
            let answer =
                client.patch(vec![Op::patch(name(0), Revision(1), set, vec![])], PATIENCE).await.unwrap();
            assert!(answer.lost.is_empty(), "patch {value} lost after {:?}", began.elapsed());
            saved = value;
            let read = json!({"ids": [name(0)], "session": answer.session});
            if let Ok(now) = reader.post("/v1/indexes/keyword/read", read).await {
                assert_eq!(now["documents"][0]["fields"][&field], value);
            }
            if is_over.get() {
                break;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        (field, saved)
    };
    let faults = async {
        for place in 0..cluster.local.nodes.len() {
            let node = &mut cluster.local.nodes[place];
            if node.url().as_ref() == Some(&urls[0]) {
                continue;
            }
            node.pause();
            tokio::time::sleep(Duration::from_millis(700)).await;
            if place % 2 == 0 {
                node.kill().await
            } else {
                node.resume()
            }
            cluster.start_stopped().await;
        }
        is_over.set(true);
    };
    let (counts, ()) = tokio::join!(join_all((0..3).map(&count_up)), faults);
    let now = held(&reader, 0).await;
    assert!(counts.iter().all(|(field, saved)| now["fields"][field] == *saved), "{now} after {counts:?}");
}

#[tokio::test]
async fn a_patch_neither_shows_nor_tells_of_what_is_sealed_or_withheld() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    cluster.load(&ranked(0..5)).await;
    cluster.write("dense", deletes([0], 1)).await;
    desk.run(&cluster, "seal --where rank=1 --forever").await.unwrap();
    cluster.write("keyword", json!([Filing { revision: 2, ..Filing::ranked(2) }.put("keyword")])).await;
    let mut messages = Vec::new();
    for rank in [0, 1, 2, 9] {
        let ops = json!([op(3, json!({"set": {"seen": true}})), op(rank, json!({"unset": ["rank"]}))]);
        let refused = send(&cluster, &stamp(&cluster).await, ops).await.unwrap_err();
        refused.assert(409, "revision_differs", "ops[1]");
        messages.push(refused.error["message"].as_str().unwrap().replace(&name(rank), ""));
    }
    assert!(messages.iter().all(|it| *it == messages[0]), "{messages:?}");
    assert_eq!(held(&cluster, 3).await["fields"].get("seen"), None);

    let caught = set(&cluster, 4, json!({"rank": 1})).await.unwrap();
    assert_eq!(caught["withheld"][0]["id"], name(4));
    set(&cluster, 4, json!({"rank": 4})).await.unwrap_err().assert(409, "revision_differs", "");
    assert_eq!(ids(&cluster.search(json!({})).await), names([2, 3]));
}

#[tokio::test]
async fn the_command_reads_names_and_values_as_import_does_and_names_the_withheld_matches() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let line =
        |rank| json!({"id": name(rank), "text": "A lease.", "Matter": "M-1", "SSN": "x", "docket": rank});
    desk.write("sheet.jsonl", [0, 1].map(line));
    desk.run(&cluster, "import sheet.jsonl --blank-vectors").await.unwrap();
    let long = "50012345620248210001";
    let patch = async |options: &str| desk.run(&cluster, &format!("patch {} {options}", name(0))).await;
    patch(&format!(
        r#"--set Matter=M-7 --set restricted=TRUE --unset SSN --set a={long} --set-json {{"b":{long}}}"#
    ))
    .await
    .unwrap();
    assert_says(&patch("--set filed=4/3/2019").await.unwrap_err(), &["YYYY-MM-DD"]);
    patch("--set filed=4/3/2019 --type filed=%m/%d/%Y --set caseName=Doe").await.unwrap();
    assert_says(&patch("--set casename=Roe").await.unwrap_err(), &[r#"has "caseName""#]);
    assert_eq!(
        held(&cluster, 0).await["fields"],
        json!({"matter": "M-7", "restricted": true, "a": long, "b": long, "filed": "2019-04-03", "caseName": "Doe", "docket": 0})
    );

    desk.run(&cluster, "seal --where docket=1 --forever --yes").await.unwrap();
    let said = desk.run(&cluster, "patch --where docket>=0 --set status=shut --yes").await.unwrap_err();
    assert_says(&said, &["1 filing that can't be patched while withheld", &format!("{:?}", name(1))]);
    assert_eq!(held(&cluster, 0).await["fields"]["status"], "shut");
}

#[tokio::test]
async fn the_command_splits_a_batch_whose_filings_are_written_too_often() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    cluster.load(&ranked(0..4)).await;
    // Another writer patches the last filing after each new stamp, until the first is patched.
    let other = Arc::new(Gateway::new(cluster.url.clone()));
    let disturb = move |path: &str| {
        let (other, is_write) = (other.clone(), path.ends_with("/write"));
        async move {
            if is_write && held(&other, 0).await["fields"]["status"].is_null() {
                set(&other, 3, json!({"other": stamp(&other).await})).await.unwrap();
            }
        }
    };
    let proxy = proxy_after(&cluster, disturb).await;
    let ids = names(0..4).join(" ");
    desk.run(&proxy, &format!("patch {ids} --revision 1 --set status=shut")).await.unwrap();
    for rank in 0..4 {
        assert_eq!(held(&cluster, rank).await["fields"]["status"], "shut");
    }
}

#[tokio::test]
async fn bad_patches_are_refused() {
    let cluster = Cluster::start().await;
    cluster.load(&ranked(0..1)).await;
    let (stamp, good) = (stamp(&cluster).await, op(0, json!({"set": {"a": 1}})));
    for (op, cause) in [
        (op(0, json!({})), "needs `set` or `unset`"),
        (op(0, json!({"set": {"a": null}})), "`set`: field \"a\""),
        (op(0, json!({"set": {"b": 1, "a": 1}, "unset": ["b"]})), "in both"),
        (with(good.clone(), json!({"text": "new"})), "no `text`"),
        (with(good.clone(), json!({"op": "put", "text": "new"})), "only a patch"),
    ] {
        send(&cluster, &stamp, json!([op])).await.unwrap_err().assert(400, "invalid_request", cause);
    }
    let batch = json!({"ops": [good]});
    cluster.try_write("keyword", batch.clone()).await.unwrap_err().assert(409, "needs_stamp", "empty write");
    cluster.try_write("dense", batch.clone()).await.unwrap_err().assert(
        400,
        "invalid_request",
        "keyword index",
    );
    let yielding = with(batch, json!({"only_if_newer": true, "stamp": stamp}));
    cluster.try_write("keyword", yielding).await.unwrap_err().assert(400, "invalid_request", "only_if_newer");
}

#[tokio::test]
async fn the_command_patches_by_id_by_filter_and_from_a_file_and_splits_what_is_too_large() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    for rank in 0..9 {
        let text = "immunity is ".repeat(630_000);
        cluster.load(&[Filing { text, ..Filing::ranked(rank) }]).await;
    }
    let all = Value::from_iter((0..9).map(|rank| op(rank, json!({"unset": ["rank"]}))));
    let batch = json!({"ops": all, "stamp": stamp(&cluster).await});
    let refused = cluster.post_heavy("/v1/indexes/keyword/write", batch, LOOK_UP_TIMEOUT).await.unwrap_err();
    refused.assert(413, "too_large", "in parts");
    assert_says(
        &desk.run(&cluster, "patch --where court=ca1 --set status=open").await.unwrap(),
        &["9 filings"],
    );
    desk.run(&cluster, "patch filing-2 --set fee=12 --set docket=007 --unset rank,court").await.unwrap();
    assert_eq!(
        held_large(&cluster, 2).await["fields"],
        json!({"status": "open", "fee": 12, "docket": "007"})
    );
    assert_says(
        &desk.run(&cluster, "patch filing-2 nobody --set a=1").await.unwrap_err(),
        &["no filing \"nobody\""],
    );

    let line = |status| json!({"id": name(3), "revision": 1, "set": {"status": status}});
    desk.write("changes.jsonl", [line("stayed"), line("closed")]);
    desk.run(&cluster, "patch --from changes.jsonl").await.unwrap();
    assert_eq!(held_large(&cluster, 3).await["fields"]["status"], "closed");
}
