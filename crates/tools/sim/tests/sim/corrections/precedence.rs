//! What a writer is told when its put meets another of the same revision, whether the leader or only the shards know of that.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tidemark_api::{ErrorCode, Fields, Op, StampQuery, Wait, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Commit, DocKey, Index, Revision};
use tidemark_sim::{Client, Cluster, Shape};
use tidemark_wire::map::Role;
use tokio::time::{Instant, sleep};

use super::{put, stamped, text_of};
use crate::support::*;

const INDEX: Index = Index::Keyword;

fn one_shard() -> Shape {
    Shape { voters: 1, partitions: 1, replicas: 1, lag_bound: seconds(600), ..Shape::default() }
}

/// The next leader remembers no put.
async fn restart_log(cluster: &Arc<Cluster>) {
    for log in cluster.with_role(Role::Log) {
        cluster.kill(&log);
        cluster.boot(&log);
    }
    cluster.until_healthy(seconds(60)).await.unwrap();
}

async fn outcome(client: &Client, index: Index, write: WriteRequest) -> &'static str {
    match client.write(index, write).await {
        Ok(saved) if !saved.unchecked.is_empty() => "unchecked",
        Ok(saved) if saved.superseded.as_ref().is_some_and(|ids| !ids.is_empty()) => {
            if saved.lost.is_empty() { "sealed" } else { "superseded" }
        }
        Ok(_) => "saved",
        Err(failure) if failure.code() == Some(ErrorCode::NeedsStamp) => "refused",
        Err(failure) => panic!("{failure}"),
    }
}

async fn take_stamp(client: &Client, index: Index) -> Option<Commit> {
    Some(client.write(index, WriteRequest::default()).await.unwrap().commit)
}

#[tokio::test(start_paused = true)]
async fn a_put_that_changes_nothing_is_refused_or_reported_unless_it_is_a_copy() {
    for (is_forgotten, wait) in [false, true].map(|it| [(it, None), (it, Some(Wait::Searchable))]).concat() {
        let (cluster, client) = loaded(one_shard()).await;
        let (lower, equal) = (take_stamp(&client, INDEX).await, take_stamp(&client, INDEX).await);
        client.write(INDEX, WriteRequest { stamp: equal, ..put("a", "held") }).await.unwrap();
        if is_forgotten {
            restart_log(&cluster).await;
        }
        for (stamp, text, expected) in [
            (None, "other", "refused"),
            (lower, "other", "superseded"),
            (equal, "held", "saved"),
            (equal, "other", "superseded"),
            (None, "held", "saved"),
        ] {
            let write = WriteRequest { stamp, wait, ..put("a", text) };
            assert_eq!(
                outcome(&client, INDEX, write).await,
                expected,
                "{stamp:?} {text} {is_forgotten} {wait:?}"
            );
            assert_eq!(text_of(&client, "a").await.as_deref(), Some("held"));
        }
        let higher = take_stamp(&client, INDEX).await;
        assert_eq!(
            outcome(&client, INDEX, WriteRequest { stamp: higher, ..put("a", "other") }).await,
            "saved"
        );
        assert_eq!(text_of(&client, "a").await.as_deref(), Some("other"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_with_a_first_stamp_replaces_only_what_had_landed_by_then() {
    for (is_forgotten, wait) in [false, true].map(|it| [(it, None), (it, Some(Wait::Searchable))]).concat() {
        let (cluster, client) = loaded(one_shard()).await;
        let dims = cluster.shape.settings().dense_dims;
        for index in [INDEX, Index::Dense] {
            let write = |id: &str, pitch: f32, stamp, first_stamp| {
                let vector = (0..dims).map(|at| (f32::from(at) * pitch).cos()).collect();
                let ops = match index {
                    INDEX => put(id, &pitch.to_string()).ops,
                    _ => vec![Op::put_vector(id, Revision(1), vector)],
                };
                WriteRequest { stamp, first_stamp, wait, ..ops.into() }
            };
            let early = take_stamp(&client, index).await;
            client.write(index, write("draft", 1.0, early, None)).await.unwrap();
            let began = take_stamp(&client, index).await;
            let own = Some(client.write(index, write("own", 1.0, early, None)).await.unwrap().commit);
            client.write(index, write("corrected", 1.0, early, None)).await.unwrap();
            client
                .write(index, WriteRequest { only_if_newer: true, ..write("blank", 1.0, None, None) })
                .await
                .unwrap();
            let last = take_stamp(&client, index).await;
            client.write(index, write("later", 1.0, last, None)).await.unwrap();
            let newest = take_stamp(&client, index).await;
            if is_forgotten {
                restart_log(&cluster).await;
            }
            for (id, first_stamp, is_replaced) in [
                ("draft", began, true),
                ("blank", began, true),
                ("corrected", began, false),
                ("corrected", own, false),
                ("own", own, true),
                ("later", newest, false),
            ] {
                let context = format!("{index} {id} {is_forgotten} {wait:?}");
                let said = outcome(&client, index, write(id, 2.0, began, first_stamp)).await;
                assert_eq!(said, if is_replaced { "saved" } else { "superseded" }, "{context}");
                // Only a copy of what is held needs no stamp.
                let held = if is_replaced { 2.0 } else { 1.0 };
                let is_held = async |pitch| client.write(index, write(id, pitch, None, None)).await.is_ok();
                assert!(!is_held(3.0 - held).await, "{context}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_with_a_first_stamp_replaces_nothing_until_it_can_be_checked() {
    let (cluster, client) = loaded(one_shard()).await;
    let early = take_stamp(&client, INDEX).await;
    client.write(INDEX, WriteRequest { stamp: early, ..put("a", "draft") }).await.unwrap();
    let began = take_stamp(&client, INDEX).await;
    client.write(INDEX, WriteRequest { stamp: early, ..put("b", "corrected") }).await.unwrap();
    restart_log(&cluster).await;
    let shard = cluster.with_role(Role::Shard).remove(0);
    cluster.kill(&shard);
    let write = |id| WriteRequest { stamp: began, first_stamp: began, ..put(id, "new") };
    let waiting = WriteRequest { wait: Some(Wait::Searchable), ..write("a") };
    assert!(client.write(INDEX, waiting).await.unwrap_err().to_string().contains("Nothing was saved"));
    for id in ["a", "b"] {
        assert_eq!(outcome(&client, INDEX, write(id)).await, "unchecked");
    }
    cluster.boot(&shard);
    cluster.until_healthy(seconds(60)).await.unwrap();
    for (id, said, text) in [("a", "saved", "new"), ("b", "superseded", "corrected")] {
        assert_eq!(outcome(&client, INDEX, write(id)).await, said);
        assert_eq!(text_of(&client, id).await.as_deref(), Some(text));
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_writer_is_told_the_commit_at_which_it_began() {
    for fault in ["none", "election", "new gateway"] {
        let (cluster, client) = loaded(one_shard()).await;
        let before = take_stamp(&client, INDEX).await.unwrap();
        let began = Instant::now();
        let correction = stamped(&client, put("a", "corrected")).await;
        let after = client.write(INDEX, correction).await.unwrap().commit;
        sleep(seconds(1)).await;
        if fault == "election" {
            restart_log(&cluster).await;
        } else if fault == "new gateway" {
            cluster.kill(&client.address);
            cluster.boot(&client.address);
            cluster.until_healthy(seconds(60)).await.unwrap();
        }
        take_stamp(&client, INDEX).await;
        let query = StampQuery { ms_ago: began.elapsed().as_millis() as u64 };
        let told = client.call(|gateway| async move { gateway.stamp(INDEX, query).await }).await.unwrap();
        assert!((before..after).contains(&told.stamp), "{fault}: {before} {told:?} {after}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_writer_is_told_of_a_commit_that_only_another_gateway_knew_when_its_leader_stopped() {
    for pause_ms in [0, 10, 20, 30] {
        let (cluster, client) = loaded(Shape { voters: 3, gateways: 2, ..one_shard() }).await;
        sleep(seconds(2) + Duration::from_millis(pause_ms)).await;
        let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
        let (other, leader) = (cluster.clients().remove(1), status.indexes.keyword.leader.unwrap());
        let before = take_stamp(&client, INDEX).await.unwrap();
        let began = Instant::now();
        cluster.kill(&leader.into());
        let correction = stamped(&client, put("a", "corrected")).await;
        let after = correction.stamp.unwrap();
        sleep(Duration::from_millis(100)).await;
        let query = StampQuery { ms_ago: began.elapsed().as_millis() as u64 };
        let told = other.call(|gateway| async move { gateway.stamp(INDEX, query).await }).await.unwrap();
        assert!((before..after).contains(&told.stamp), "{pause_ms}: {before} {told:?} {after}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_names_its_op_and_saves_nothing() {
    let (_cluster, client) = loaded(one_shard()).await;
    client.write(INDEX, put("a", "held")).await.unwrap();
    let ops = [vec![Op::delete("gone", Revision(1))], put("new", "text").ops, put("a", "other").ops].concat();
    let refusal = client.write(INDEX, ops.into()).await.unwrap_err().to_string();
    assert!(refusal.contains(r#"ops[2] (id "a")"#) && refusal.contains("as `stamp`"), "{refusal}");
    assert_eq!(text_of(&client, "new").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_only_raises_revisions_is_never_refused() {
    for is_forgotten in [false, true] {
        let (cluster, client) = loaded(one_shard()).await;
        let text = |revision, fields: &str| {
            Op::put_text("a", Revision(revision), "text", Fields::from_json(fields.into()).ok())
        };
        let dims = cluster.shape.settings().dense_dims;
        let vector = |pitch: f32, noise: f32| {
            let value = |at| (f32::from(at) * pitch).cos() + noise * (f32::from(at) * 7.0).sin();
            Op::put_vector("a", Revision(2), (0..dims).map(value).collect())
        };
        client.write(INDEX, vec![text(2, r#"{"court":"ca1","pages":2}"#)].into()).await.unwrap();
        client.write(Index::Dense, vec![vector(1.0, 0.0)].into()).await.unwrap();
        if is_forgotten {
            restart_log(&cluster).await;
        }
        for (index, op, expected) in [
            (INDEX, text(2, r#"{"pages": 2, "court": "ca1"}"#), "saved"),
            (INDEX, text(1, "{}"), "saved"),
            (INDEX, text(3, "{}"), "saved"),
            (Index::Dense, vector(1.0, 0.0), "saved"),
            (Index::Dense, vector(1.0, 0.003), "superseded"),
            (Index::Dense, vector(2.0, 0.0), "refused"),
        ] {
            assert_eq!(outcome(&client, index, vec![op.clone()].into()).await, expected, "{op:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn writes_go_on_while_a_partition_is_down_and_no_late_copy_undoes_a_correction() {
    let (cluster, client) = loaded(Shape { partitions: 2, ..one_shard() }).await;
    let in_each = |name: &str| {
        let ids = || (0..).map(|number| format!("{name}-{number}"));
        [0, 1].map(|partition| ids().find(|id| DocKey::of(id).partition(2) == partition).unwrap())
    };
    let both = |name, text| WriteRequest::from(in_each(name).map(|id| put(&id, text).ops).concat());
    client.write(INDEX, stamped(&client, both("old", "corrected")).await).await.unwrap();
    restart_log(&cluster).await;
    let shard = cluster.with_role(Role::Shard).remove(0);
    cluster.kill(&shard);

    assert_eq!(outcome(&client, INDEX, both("first", "filed")).await, "unchecked");
    let began = Instant::now();
    let unchecked = client.write(INDEX, both("new", "filed")).await.unwrap().unchecked;
    assert!(unchecked.len() == 1 && began.elapsed() < seconds(1), "{unchecked:?} {:?}", began.elapsed());
    let down = &in_each("old")[usize::from(DocKey::of(&unchecked[0]).partition(2))];
    assert_eq!(outcome(&client, INDEX, put(down, "draft")).await, "unchecked");
    assert_eq!(outcome(&client, INDEX, put(&unchecked[0], "other")).await, "superseded");
    assert_eq!(outcome(&client, INDEX, stamped(&client, both("first", "corrected")).await).await, "saved");

    cluster.boot(&shard);
    cluster.until_healthy(seconds(60)).await.unwrap();
    for (name, text) in [("old", "corrected"), ("new", "filed"), ("first", "corrected")] {
        for id in in_each(name) {
            assert_eq!(text_of(&client, &id).await.as_deref(), Some(text), "{id}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn new_revisions_and_their_retries_do_not_wait_for_a_shard_that_lags_by_a_minute() {
    let (cluster, client) = loaded(one_shard()).await;
    restart_log(&cluster).await;
    sleep(seconds(2)).await;
    cluster.delay_applying(&cluster.with_role(Role::Shard)[0], INDEX, seconds(60));
    sleep(seconds(70)).await;
    let began = Instant::now();
    for _ in 0..2 {
        assert_eq!(outcome(&client, INDEX, put("a", "new")).await, "saved");
    }
    assert!(began.elapsed() < seconds(1), "{:?}", began.elapsed());
    assert_eq!(outcome(&client, INDEX, put("a", "other")).await, "superseded");
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_held_text_is_refused_if_a_withheld_put_has_replaced_it() {
    let (_cluster, client) = loaded(one_shard()).await;
    let rule = serde_json::from_str(r#"{"filter": {"docket": "sealed"}}"#).unwrap();
    client.call(|gateway| async move { gateway.add_seal_rule(rule).await }).await.unwrap();
    client.write(INDEX, put("a", "held")).await.unwrap();
    let fields = Fields::from_json(r#"{"docket": "sealed"}"#.into()).ok();
    let misfiled = vec![Op::put_text("a", Revision(1), "held", fields)].into();
    client.write(INDEX, stamped(&client, misfiled).await).await.unwrap();
    assert_eq!(outcome(&client, INDEX, put("a", "held")).await, "refused");
}

#[tokio::test(start_paused = true)]
async fn a_return_to_the_held_text_without_a_stamp_beats_a_draft_that_is_still_on_its_way() {
    for is_forgotten in [false, true] {
        let (cluster, client) = loaded(one_shard()).await;
        client.write(INDEX, put("a", "held")).await.unwrap();
        let draft = stamped(&client, put("a", "draft")).await;
        for (write, expected) in [(put("a", "held"), "saved"), (draft, "superseded")] {
            if is_forgotten {
                restart_log(&cluster).await;
            }
            assert_eq!(outcome(&client, INDEX, write).await, expected);
        }
        assert_eq!(text_of(&client, "a").await.as_deref(), Some("held"), "the late draft has won");
    }
}

/// No request has a stamp, and each is sent twice: once until it is answered, and once late, through any gateway.
#[tokio::test(start_paused = true)]
async fn plain_retries_and_late_copies_of_rising_revisions_are_never_refused_under_faults() {
    let (cluster, client) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let (clients, end) = (cluster.clients(), Instant::now() + seconds(40));
    let faults = async {
        let nodes = [cluster.with_role(Role::Log), cluster.with_role(Role::Shard)].concat();
        for node in nodes.iter().cycle().take_while(|_| Instant::now() < end) {
            sleep(seconds(2)).await;
            cluster.kill(node);
            sleep(seconds(3)).await;
            cluster.boot(node);
        }
    };
    let dims = cluster.shape.settings().dense_dims;
    let send = async |client: Client, index, op: Op| match client.write(index, vec![op].into()).await {
        Ok(saved) => Some(saved.superseded),
        Err(failure) => {
            assert_ne!(failure.code(), Some(ErrorCode::NeedsStamp), "{failure}");
            None
        }
    };
    let writer = async |number: u64| {
        let (id, mut revision, mut copies) = (format!("plain-{number}"), 0, Vec::new());
        while Instant::now() < end {
            revision += 1;
            let vector = (0..dims).map(|at| (f32::from(at) * revision as f32).cos()).collect();
            for (index, op) in [
                (INDEX, Op::put_text(&id, Revision(revision), revision.to_string(), None)),
                (Index::Dense, Op::put_vector(&id, Revision(revision), vector)),
            ] {
                let [first, second] = [number, revision].map(|it| clients[it as usize % 2].clone());
                let (copy, late_ms) = (op.clone(), [0, 5, 30, 200, 4000][(revision % 5) as usize]);
                copies.push(tokio::spawn(async move {
                    sleep(Duration::from_millis(late_ms)).await;
                    send(second, index, copy).await
                }));
                loop {
                    let answer = send(first.clone(), index, op.clone()).await;
                    sleep(Duration::from_millis(100 * number)).await;
                    if let Some(superseded) = answer {
                        assert_eq!(superseded, None);
                        break;
                    }
                }
            }
        }
        for copy in copies {
            assert_eq!(copy.await.unwrap().flatten(), None);
        }
        (id, revision)
    };
    let ((), written) = tokio::join!(faults, join_all((1..=8).map(writer)));
    cluster.until_healthy(seconds(60)).await.unwrap();
    for (id, revision) in written {
        assert!(revision > 5, "{id} only reached revision {revision}");
        assert_eq!(text_of(&client, &id).await, Some(revision.to_string()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_correction_that_the_shard_has_yet_to_apply_is_not_refused() {
    let (cluster, client) = loaded(one_shard()).await;
    restart_log(&cluster).await;
    client.write(INDEX, put("a", "draft")).await.unwrap();
    cluster.delay_applying(&cluster.with_role(Role::Shard)[0], INDEX, seconds(1));
    sleep(seconds(3)).await;
    client.write(INDEX, stamped(&client, put("a", "corrected")).await).await.unwrap();
    assert_eq!(outcome(&client, INDEX, put("a", "corrected")).await, "saved");
    assert_eq!(outcome(&client, INDEX, put("a", "draft")).await, "refused");
}

#[tokio::test(start_paused = true)]
async fn an_unchecked_put_that_a_delete_has_taken_is_not_called_lost() {
    let (cluster, client) = loaded(one_shard()).await;
    client.write(INDEX, vec![Op::delete("a", Revision(1))].into()).await.unwrap();
    restart_log(&cluster).await;
    let shard = cluster.with_role(Role::Shard).remove(0);
    cluster.kill(&shard);
    let boot = async {
        sleep(seconds(8)).await;
        cluster.boot(&shard);
    };
    let write = WriteRequest { wait: Some(Wait::Searchable), ..put("a", "text") };
    assert_eq!(tokio::join!(outcome(&client, INDEX, write), boot).0, "sealed");
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_correction_is_not_refused_however_far_the_index_lags() {
    let (cluster, client) = loaded(one_shard()).await;
    restart_log(&cluster).await;
    client.write(INDEX, WriteRequest { wait: Some(Wait::Searchable), ..put("a", "draft") }).await.unwrap();
    cluster.delay_applying(&cluster.with_role(Role::Shard)[0], INDEX, seconds(20));
    sleep(seconds(60)).await;
    client.write(INDEX, stamped(&client, put("a", "corrected")).await).await.unwrap();
    let copy = async || client.write(INDEX, put("a", "corrected")).await;
    assert_eq!(copy().await.unwrap_err().code(), Some(ErrorCode::Unavailable));
    sleep(seconds(20)).await;
    assert_eq!(copy().await.unwrap().superseded, None);
}

/// Its first copy is held up on the way to the leader, which is each voter in some round. The second meets a rival.
#[tokio::test(start_paused = true)]
async fn a_batch_that_is_refused_never_lands_later() {
    let (cluster, first) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let (second, mut in_doubt) = (cluster.clients().remove(1), 0);
    for (round, voter) in cluster.with_role(Role::Log).iter().enumerate() {
        let (id, bystander) = (format!("rivalled-{round}"), format!("bystander-{round}"));
        first.write(INDEX, put(&bystander, "public")).await.unwrap();
        cluster.bed.network.cut(&first.address, voter);
        let ops = [put(&id, "second").ops, vec![Op::delete(&bystander, Revision(1))]].concat();
        let rival = async {
            sleep(Duration::from_millis(50)).await;
            let _ = second.write(INDEX, put(&id, "first")).await;
        };
        let code = tokio::join!(first.write(INDEX, ops.into()), rival).0.err().and_then(|it| it.code());
        second.write(INDEX, vec![Op::put_text(&id, Revision(2), "second", None)].into()).await.unwrap();
        cluster.bed.network.heal();
        sleep(seconds(5)).await;
        let is_sealed = text_of(&second, &bystander).await.is_none();
        assert!(!(is_sealed && code.is_some_and(|it| it.http_status() < 500)), "round {round}: {code:?}");
        in_doubt += usize::from(code == Some(ErrorCode::Unavailable));
    }
    assert!(in_doubt > 0);
}
