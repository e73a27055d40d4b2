//! A cluster has another's ended seal or veil, and its writers have yet to deliver a filing's move out of the sealed docket,
//! or into it. The cluster stays open, and withholds that filing alone.

use serde_json::{Value, json};
use tidemark_core::Commits;

use super::{
    Place,
    age::send_watermark,
    past_seals::move_out,
    two_clusters::{BRIEF, SMALL, restore},
};
use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    refills::settle_as_public,
    seals::{in_docket, shown},
};

const LONG_AGO: &str = "2020-01-01T00:00:00Z";

async fn old_and_new() -> (Cluster, Cluster) {
    tokio::join!(Cluster::start_with(BRIEF, |_| {}), Cluster::start_with(SMALL, |_| {}))
}

fn first_revisions() -> [Filing; 2] {
    [in_docket(0, 1, "sealed"), in_docket(1, 1, "sealed")]
}

/// Seals a docket that filing 0 has left, and exports that. Returns a time at which the filing was in the docket.
async fn seal_after_a_move(desk: &Desk, source: &Cluster) -> Value {
    source.load(&first_revisions()).await;
    let then = source.write("keyword", json!([])).await["commit_time"].take();
    move_out(source, &[0]).await;
    desk.run(source, "seal --where docket=sealed --through 1").await.unwrap();
    desk.run(source, "seals export seals.jsonl").await.unwrap();
    then
}

/// Puts filings into the keyword index, from a writer that has come as far as `time`.
async fn deliver(target: &Cluster, writer: &str, time: impl Into<Value>, filings: &[Filing]) {
    let ops = Vec::from_iter(filings.iter().map(|filing| filing.put("keyword")));
    let stamp = target.write("keyword", json!([])).await["commit"].take();
    let batch = json!({"ops": ops, "stamp": stamp, "writer": writer, "complete_through": time.into()});
    target.try_write("keyword", batch).await.unwrap();
}

async fn assert_hidden(target: &Cluster) {
    assert!(!shown(target).await.contains(&name(0)), "the replay shows the sealed revision");
}

/// The import must fail, and name the filing that it has withheld.
async fn import_with_doubt(desk: &Desk, target: &Cluster) {
    assert_says(&desk.run(target, "seals import seals.jsonl").await.unwrap_err(), &[&name(0)]);
}

async fn catch_up(target: &Cluster) {
    target.load(&[in_docket(0, 2, "open")]).await;
    send_watermark(target, "keyword", "fleet").await;
}

/// The new cluster imports the seal while its writer is behind. The writer then delivers the filing's time in the docket.
/// The filings in `edited` get a new revision first. Returns the commits that have the sealed revision.
async fn import_in_mid_replay(source: &Cluster, target: &Cluster, edited: &[usize]) -> Commits {
    let desk = Desk::new();
    let then = seal_after_a_move(&desk, source).await;
    deliver(target, "fleet", LONG_AGO, &[]).await;
    target.load(&[in_docket(2, 1, "open")]).await;
    target.load(&Vec::from_iter(edited.iter().map(|&rank| in_docket(rank, 2, "open")))).await;
    desk.run(target, "seals import seals.jsonl").await.unwrap();
    let in_replay = target.load(&first_revisions()).await;
    deliver(target, "fleet", then, &[]).await;
    assert_hidden(target).await;

    catch_up(target).await;
    assert_eq!(shown(target).await, names([0, 2].into_iter().chain(edited.iter().copied())));
    in_replay.as_str().unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_second_import_binds_the_rest_of_a_refill() {
    let ((source, target), desk) = (old_and_new().await, Desk::new());
    source.load(&[in_docket(3, 1, "earlier")]).await;
    desk.run(&source, "seal --where docket=earlier --through 1").await.unwrap();
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    import_in_mid_replay(&source, &target, &[]).await;
}

#[tokio::test]
async fn an_import_binds_a_new_cluster_whose_writers_have_begun_to_deliver_history() {
    let (source, target) = old_and_new().await;
    import_in_mid_replay(&source, &target, &[]).await;
}

#[tokio::test]
async fn a_seal_that_a_cluster_with_holds_imports_binds_the_history_that_its_writers_have_yet_to_deliver() {
    let (source, target) = old_and_new().await;
    let hold = json!({"ttl_seconds": 600, "session": target.load(&[in_docket(5, 1, "cited")]).await});
    let held = json!({"at": target.post("/v1/holds", hold).await.unwrap()["at"]});
    let cited = target.search(held.clone()).await["hits"].take();
    let in_replay = import_in_mid_replay(&source, &target, &[5]).await;
    assert_eq!(ids(&target.search(json!({"at": in_replay})).await), names([2, 5]));

    // The hold outlasts the import. It can be renewed, and a later seal finds the revision that only it keeps.
    assert_eq!(target.search(held.clone()).await["hits"], cited);
    target.post("/v1/holds", with(held.clone(), json!({"ttl_seconds": 600}))).await.unwrap();
    Desk::new().run(&target, "seal --where docket=cited --through 1").await.unwrap();
    assert_eq!(ids(&target.search(held).await), names([]));
}

#[tokio::test]
async fn an_import_binds_a_cluster_whose_writers_are_only_a_little_behind() {
    let ((source, target), desk) = (old_and_new().await, Desk::new());
    let then = seal_after_a_move(&desk, &source).await;
    target.load(&first_revisions()).await;
    deliver(&target, "fleet", then, &[]).await;
    import_with_doubt(&desk, &target).await;
    assert_hidden(&target).await;
    catch_up(&target).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn an_import_binds_a_restored_cluster_whose_writers_have_not_begun() {
    let (source, desk) = (Cluster::start_with(BRIEF, |_| {}).await, Desk::new());
    let place = Place::folder(&desk.path().join("backup"));
    source.load(&first_revisions()).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let target = restore(&place, &source).await;
    seal_after_a_move(&desk, &source).await;
    import_with_doubt(&desk, &target).await;
    assert_hidden(&target).await;
    catch_up(&target).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn an_import_leaves_a_cluster_open_whose_writers_keep_up() {
    let ((source, target), desk) = (old_and_new().await, Desk::new());
    seal_after_a_move(&desk, &source).await;
    catch_up(&target).await;
    let before = json!({"at": commits(&target.search(json!({"session": target.load(&[]).await})).await)});
    let keep_up = async {
        loop {
            send_watermark(&target, "keyword", "fleet").await;
        }
    };
    tokio::select! {
        said = desk.run(&target, "seals import seals.jsonl") => drop(said.unwrap()),
        () = keep_up => {}
    }
    assert_eq!(ids(&target.search(before).await), names([0]), "an opening would have ended these commits");
}

#[tokio::test]
async fn of_a_writer_that_begins_after_the_import_only_what_the_seal_covered_is_withheld() {
    let ((source, target), desk) = (old_and_new().await, Desk::new());
    let then = seal_after_a_move(&desk, &source).await;
    target.load(&[in_docket(2, 1, "open")]).await;
    target.load_into(&["dense", "token"], &first_revisions()).await;
    desk.run(&target, "seals import seals.jsonl").await.unwrap();

    // One is in another docket, one is above the seal, and one is deleted.
    let harmless = [in_docket(3, 1, "open"), in_docket(4, 2, "sealed"), in_docket(1, 1, "sealed")];
    deliver(&target, "archive", LONG_AGO, &harmless).await;
    assert_eq!(shown(&target).await, names([2]));
    send_watermark(&target, "keyword", "archive").await;

    deliver(&target, "fleet", then, &first_revisions()).await;
    send_watermark(&target, "keyword", "archive").await;
    assert_hidden(&target).await;
    catch_up(&target).await;
    send_watermark(&target, "keyword", "archive").await;
    assert_eq!(shown(&target).await, names([0, 2]));
}

#[tokio::test]
async fn no_watermark_gets_a_match_past_an_ended_seal_during_a_refill() {
    let ((source, target), desk) = (old_and_new().await, Desk::new());
    seal_after_a_move(&desk, &source).await;
    target.load(&[in_docket(2, 1, "open")]).await;
    target.load_into(&["dense", "token"], &[0, 3].map(|rank| in_docket(rank, 1, "sealed"))).await;
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    deliver(&target, "archive", LONG_AGO, &[]).await;
    deliver(&target, "fleet", LONG_AGO, &[]).await;
    send_watermark(&target, "keyword", "live").await;

    let now = target.write("keyword", json!([])).await["commit_time"].take();
    deliver(&target, "live", now.clone(), &[in_docket(3, 1, "sealed")]).await;
    settle_as_public(&target, &[3]).await;
    assert_eq!(shown(&target).await, names([2, 3]));

    // This batch ends its writer's history. The filing's move may be the archive's to deliver.
    deliver(&target, "fleet", now, &first_revisions()).await;
    assert_hidden(&target).await;
}

#[tokio::test]
async fn of_a_writer_that_begins_after_a_restore_only_a_veiled_draft_is_withheld() {
    let source = Cluster::start_with(SMALL, |_| {}).await;
    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    let draft = [in_docket(0, 1, "draft")];
    let sealed = [in_docket(0, 1, "sealed"), in_docket(1, 1, "sealed")];
    source.load(&[0, 1, 2].map(|rank| in_docket(rank, 1, "draft"))).await;
    source.post("/v1/seal-rules", json!({"filter": {"docket": "sealed"}, "imported": true})).await.unwrap();
    source.load_into(&["keyword"], &sealed).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let target = restore(&place, &source).await;

    deliver(&target, "archive", LONG_AGO, &[in_docket(0, 1, "sealed"), in_docket(2, 1, "draft")]).await;
    let now = target.write("keyword", json!([])).await["commit_time"].take();
    deliver(&target, "live", now, &[in_docket(1, 1, "corrected")]).await;
    assert_eq!(shown(&target).await, names([1, 2]));

    deliver(&target, "fleet", LONG_AGO, &draft).await;
    send_watermark(&target, "keyword", "archive").await;
    assert_hidden(&target).await;
    deliver(&target, "fleet", LONG_AGO, &sealed[..1]).await;
    for writer in ["archive", "live", "fleet"] {
        send_watermark(&target, "keyword", writer).await;
    }
    assert_eq!(shown(&target).await, names([1, 2]));
}

/// Without stamps, a busy gateway may refuse the second put of one revision.
async fn load_stamped(cluster: &Cluster, filings: &[Filing]) {
    cluster.load_into(&["dense", "token"], filings).await;
    let stamp = cluster.write("keyword", json!([])).await["commit"].take();
    let ops = Vec::from_iter(filings.iter().map(|filing| filing.put("keyword")));
    cluster.try_write("keyword", json!({"ops": ops, "stamp": stamp})).await.unwrap();
}

#[tokio::test]
async fn a_corrected_veil_that_is_imported_hides_the_draft_in_a_cluster_that_is_empty_or_in_mid_replay() {
    for is_in_mid_replay in [false, true] {
        let (source, target) = old_and_new().await;
        let desk = Desk::new();
        let [draft, sealed, corrected] = ["draft", "sealed", "corrected"].map(|it| [in_docket(0, 1, it)]);
        let rule = json!({"filter": {"docket": "sealed"}, "imported": true});
        load_stamped(&source, &draft).await;
        source.post("/v1/seal-rules", rule).await.unwrap();
        load_stamped(&source, &sealed).await;
        load_stamped(&source, &corrected).await;
        desk.run(&source, "seals export seals.jsonl").await.unwrap();

        if is_in_mid_replay {
            deliver(&target, "fleet", LONG_AGO, &[]).await;
            load_stamped(&target, &draft).await;
        }
        desk.run(&target, "seals import seals.jsonl").await.unwrap();
        if !is_in_mid_replay {
            load_stamped(&target, &draft).await;
        }
        assert_hidden(&target).await;

        load_stamped(&target, &sealed).await;
        load_stamped(&target, &corrected).await;
        if !is_in_mid_replay {
            // The draft came after the veil, so its revision is in doubt.
            settle_as_public(&target, &[0]).await;
        }
        send_watermark(&target, "keyword", "fleet").await;
        assert_eq!(shown(&target).await, names([0]));

        // The writer has stopped, but the veil is no longer new.
        desk.run(&target, "seals import seals.jsonl").await.unwrap();
        assert_eq!(shown(&target).await, names([0]));
    }
}

/// Only a call's last batch has its watermark. A gateway that is idle passes a barrier every 40 ms, so this takes some tries.
#[tokio::test]
async fn a_batch_without_a_watermark_is_withheld_however_soon_it_follows_an_old_one() {
    let ((source, target), desk) = (old_and_new().await, Desk::new());
    seal_after_a_move(&desk, &source).await;
    target.load(&[in_docket(2, 1, "open")]).await;
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    for rank in 10..30 {
        let filing = [in_docket(rank, 1, "sealed")];
        target.load_into(&["dense", "token"], &filing).await;
        let stamp = target.write("keyword", json!([])).await["commit"].take();
        deliver(&target, "fleet", LONG_AGO, &[]).await;
        let batch = json!({"ops": [filing[0].put("keyword")], "stamp": stamp});
        target.try_write("keyword", batch).await.unwrap();
        assert!(!shown(&target).await.contains(&name(rank)));

        target.load_into(&["keyword"], &[in_docket(rank, 2, "open")]).await;
        send_watermark(&target, "keyword", "fleet").await;
    }
}

#[tokio::test]
async fn a_rule_that_is_lifted_during_a_replay_binds_the_rest_of_it() {
    let ((source, target), desk) = (old_and_new().await, Desk::new());
    let rule = desk.json(&source, "seal --where docket=sealed --forever").await["rule"]["id"].take();
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    deliver(&target, "fleet", LONG_AGO, &[]).await;
    desk.run(&target, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    target.load(&[in_docket(0, 1, "sealed")]).await;
    assert_hidden(&target).await;
    catch_up(&target).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn receipts_withhold_only_what_an_imported_seal_covers_or_leaves_in_doubt() {
    let ((source, target), desk) = (old_and_new().await, Desk::new());
    let cite = async |filings: &[Filing]| {
        let cited = target.search(json!({"receipt": true, "session": target.load(filings).await})).await;
        json!({"receipt": cited["receipt"]})
    };
    let certain = cite(&[in_docket(1, 1, "sealed"), in_docket(2, 1, "open")]).await;
    let in_doubt = cite(&first_revisions()).await;
    send_watermark(&target, "keyword", "fleet").await;
    seal_after_a_move(&desk, &source).await;
    import_with_doubt(&desk, &target).await;
    assert_eq!(ids(&target.post("/v1/receipts/open", certain).await.unwrap()), names([2]));
    assert_eq!(ids(&target.post("/v1/receipts/open", in_doubt).await.unwrap()), names([2]));
}
