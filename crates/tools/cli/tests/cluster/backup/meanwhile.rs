//! What happens in either cluster while a restore runs.

use std::process::Stdio;

use axum::http::Method;
use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::process::Child;

use super::{bucket::Bucket, corrections, refusals::refused, replays::force_recovery, settled};
use crate::{
    analyst::Desk,
    harness::*,
    seals::{in_docket, shown},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 1000, ..SETTINGS };

/// A move of three filings, of which the first is in the docket `old`.
struct Move {
    bucket: Bucket,
    source: Cluster,
    target: Cluster,
}

impl Move {
    async fn prepare() -> Self {
        Self::of(&[in_docket(0, 1, "old"), in_docket(1, 1, "open"), in_docket(2, 1, "open")]).await
    }

    async fn of(filings: &[Filing]) -> Self {
        let (bucket, source, target) =
            tokio::join!(Bucket::start(), Cluster::start_with(SMALL, |_| {}), Cluster::start());
        source.load(filings).await;
        bucket.place.run("backup create", Some(&source)).await.unwrap();
        Self { bucket, source, target }
    }

    fn restore(&self) -> Child {
        let words = format!("restore --seals-from={}", self.source.local.layout.seeds());
        self.bucket.place.command(&words, Some(&self.target)).stdout(Stdio::null()).spawn().unwrap()
    }

    /// Returns when the restore has begun, and is about to read a file of puts, which it has checked already.
    async fn restore_until(&self, puts: &'static str) -> Child {
        self.bucket.close_gate(Method::GET, puts, 1);
        let restore = self.restore();
        self.bucket.wait_at_gate().await;
        restore
    }

    /// Waits until the new cluster's keyword index has filings of the docket `old`.
    async fn commit_with_old_docket(&self) -> Value {
        eventually("the text is restored", async || {
            let listed =
                self.target.post("/v1/indexes/keyword/list", json!({"filter": {"docket": "old"}})).await;
            listed.ok()?["documents"].get(0)?;
            Some(self.target.try_write("keyword", json!({"ops": []})).await.ok()?["commit"].clone())
        })
        .await
    }

    /// Moves the first filing on the old cluster, where it keeps its vectors, and waits until what it was has expired.
    async fn refile(&self, revision: u64, docket: &str) {
        self.source.load_into(&["keyword"], &[in_docket(0, revision, docket)]).await;
        let session = self.source.load(&[]).await;
        self.source.outlive(&commits(&self.source.search(json!({"session": session})).await)).await;
    }

    /// Returns when a restore has put the first filing, which has then left its docket for `second`, and `old` is sealed.
    async fn restore_a_covered_put(&self) -> Child {
        let restore = self.restore_until("dense/0/puts-000000").await;
        self.commit_with_old_docket().await;
        self.refile(2, "second").await;
        Desk::new().run(&self.source, "seal --where docket=old --forever").await.unwrap();
        restore
    }

    /// The first filing leaves the docket `second` too, which is then sealed.
    async fn seal_the_second_docket(&self, extent: &str) {
        self.source.load(&[in_docket(3, 1, "second")]).await;
        self.refile(3, "open").await;
        Desk::new().run(&self.source, &format!("seal --where docket=second {extent}")).await.unwrap();
    }

    async fn assert_shows_the_first_three_as_open(&self) {
        let in_docket = json!({"filter": {"docket": "open"}, "session": settled(&self.target).await});
        assert_eq!(ids(&self.target.search(in_docket).await), names(0..3));
    }

    /// Makes a rule on the old cluster and lifts it, which leaves a past seal.
    async fn seal_and_lift(&self, docket: &str) {
        let desk = Desk::new();
        let sealed = desk.json(&self.source, &format!("seal --where docket={docket} --forever")).await;
        desk.run(&self.source, &format!("seals lift {}", sealed["rule"]["id"].as_str().unwrap()))
            .await
            .unwrap();
    }

    /// The first filing's text and docket in the new cluster.
    async fn first_filing(&self) -> [Value; 2] {
        let read = json!({"ids": names([0]), "session": settled(&self.target).await});
        let filing = &self.target.read("keyword", read).await["documents"][0];
        [filing["text"].clone(), filing["fields"]["docket"].clone()]
    }

    /// Runs a restore that stops at the first filing.
    async fn assert_cannot_choose(&self, revision: u64) {
        self.bucket.open_gate();
        let words = format!("restore --seals-from={}", self.source.local.layout.seeds());
        let outcome = self.bucket.place.run(&words, Some(&self.target)).await;
        refused(outcome, &format!("differ in revision {revision} of {:?}", names([0])[0]));
    }

    async fn finish(&self, mut restore: Child) {
        self.bucket.open_gate();
        assert!(restore.wait().await.unwrap().success());
    }
}

#[tokio::test]
async fn a_rule_that_the_old_cluster_takes_meanwhile_seals_the_restored_revisions() {
    let (job, desk) = (Move::prepare().await, Desk::new());
    let session = job.source.load(&[in_docket(0, 2, "open")]).await;
    job.source.outlive(&commits(&job.source.search(json!({"session": session})).await)).await;
    let restore = job.restore_until("dense/0/puts-000000").await;
    job.target.load(&[in_docket(3, 1, "old")]).await;
    assert_eq!(desk.json(&job.source, "seal --where docket=old --forever").await["documents"], json!([]));
    job.finish(restore).await;

    assert_eq!(shown(&job.target).await, names([1, 2]));
    assert_eq!(desk.json(&job.target, "seals rules").await["rules"][0]["swept"], true);
    job.target.load(&[in_docket(0, 2, "open")]).await;
    assert_eq!(shown(&job.target).await, names(0..3));
}

#[tokio::test]
async fn a_restore_that_is_killed_while_it_fetches_the_last_seals_can_be_run_again() {
    let job = Move::prepare().await;
    let mut restore = job.restore_until("dense/0/puts-000000").await;
    job.source.write("keyword", deletes([1], 1)).await;
    job.bucket.close_gate(Method::PUT, "/seals", 0);
    job.bucket.wait_at_gate().await;
    restore.kill().await.unwrap();

    job.finish(job.restore()).await;
    assert_eq!(shown(&job.target).await, names([0, 2]));
}

#[tokio::test]
async fn a_restore_replaces_nothing_that_a_writer_has_put_at_the_same_revision() {
    let job = Move::prepare().await;
    let corrected = |rank| Filing { vector: [0.0, 1.0, 0.0, 0.0], ..in_docket(rank, 1, "corrected") };
    let mut restore = job.restore_until("keyword/0/puts-000000").await;
    restore.kill().await.unwrap();
    job.target.load(&[corrected(0)]).await;
    let restore = job.restore_until("keyword/0/puts-000000").await;
    job.target.load(&[corrected(1)]).await;
    job.finish(restore).await;

    let read = json!({"ids": names(0..3), "session": settled(&job.target).await});
    let [texts, vectors] =
        [job.target.read("keyword", read.clone()).await, job.target.read("dense", read).await];
    let dockets = [0, 1, 2].map(|rank| &texts["documents"][rank]["fields"]["docket"]);
    assert_eq!(dockets, ["corrected", "corrected", "open"]);
    assert_eq!([0, 1, 2].map(|rank| vectors["documents"][rank]["vector"][0] == 0.0), [true, true, false]);
}

#[tokio::test]
async fn a_rule_that_the_old_cluster_lifts_meanwhile_is_lifted_in_the_new_one() {
    let (job, desk) = (Move::prepare().await, Desk::new());
    let rule = desk.json(&job.source, "seal --where docket=later --forever").await["rule"]["id"].take();
    let restore = job.restore_until("dense/0/puts-000000").await;
    let own = desk.json(&job.target, "seal --where docket=own --forever").await["rule"].take();
    desk.run(&job.source, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    job.finish(restore).await;
    assert_eq!(desk.json(&job.target, "seals rules").await["rules"], json!([own]));
}

#[tokio::test]
async fn a_rule_that_is_lifted_between_two_runs_of_a_restore_is_lifted_in_the_new_cluster() {
    let (job, desk) = (Move::prepare().await, Desk::new());
    let rule = desk.json(&job.source, "seal --where docket=later --forever").await["rule"]["id"].take();
    job.restore_until("dense/0/puts-000000").await.kill().await.unwrap();
    job.bucket.open_gate();
    desk.run(&job.source, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    job.finish(job.restore()).await;
    assert_eq!(desk.json(&job.target, "seals rules").await["rules"], json!([]));
}

#[tokio::test]
async fn a_seal_that_the_old_cluster_takes_meanwhile_hides_no_correction() {
    for extent in ["--forever", "--through 1"] {
        let job = Move::of(&corrections::in_old_docket()).await;
        corrections::correct_and_expire(&job.source).await;
        job.source.load(&[in_docket(3, 1, "old")]).await;
        let restore = job.restore_until("dense/0/puts-000000").await;
        Desk::new().run(&job.source, &format!("seal --where docket=old {extent}")).await.unwrap();
        job.finish(restore).await;

        let in_docket = json!({"filter": {"docket": "old"}, "session": settled(&job.target).await});
        assert_eq!(ids(&job.target.search(in_docket).await), names([]));
        corrections::correct(&job.target).await;
        assert_eq!(shown(&job.target).await, names(0..3), "{extent}");
    }
}

#[tokio::test]
async fn a_correction_that_the_restore_copies_meets_no_rule_that_was_lifted_meanwhile() {
    let (job, desk) = (Move::prepare().await, Desk::new());
    let rule = desk.json(&job.source, "seal --where docket=later --forever").await["rule"]["id"].take();
    let restore = job.restore_until("dense/0/puts-000000").await;
    desk.run(&job.source, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    job.refile(2, "later").await;
    desk.run(&job.source, "seal --where docket=old --forever").await.unwrap();
    job.finish(restore).await;
    assert_eq!(shown(&job.target).await, names(0..3));
}

#[tokio::test]
async fn what_a_second_run_copies_meets_no_rule_that_was_lifted_while_it_checked_the_backup() {
    let (job, desk) = (Move::prepare().await, Desk::new());
    let rule = desk.json(&job.source, "seal --where docket=later --forever").await["rule"]["id"].take();
    job.restore_a_covered_put().await.kill().await.unwrap();
    job.bucket.close_gate(Method::GET, "token/0/puts-000000", 0);
    let restore = job.restore();
    job.bucket.wait_at_gate().await;
    desk.run(&job.source, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    job.refile(3, "later").await;
    job.finish(restore).await;
    assert_eq!(shown(&job.target).await, names(0..3));
}

#[tokio::test]
async fn a_copy_meets_no_rule_that_was_lifted_after_the_last_seals_were_read() {
    let (job, desk) = (Move::prepare().await, Desk::new());
    let rule = desk.json(&job.source, "seal --where docket=later --forever").await["rule"]["id"].take();
    let restore = job.restore_a_covered_put().await;
    job.bucket.close_gate(Method::GET, "keyword/0/puts-000000", 0);
    job.bucket.wait_at_gate().await;
    desk.run(&job.source, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    job.refile(3, "later").await;
    job.finish(restore).await;
    assert_eq!(shown(&job.target).await, names(0..3));
}

#[tokio::test]
async fn a_second_run_keeps_no_copy_that_is_sealed_while_it_runs() {
    let job = Move::prepare().await;
    job.restore_a_covered_put().await.kill().await.unwrap();
    let restore = job.restore_until("token/0/puts-000000").await;
    job.seal_the_second_docket("--through 2").await;
    job.finish(restore).await;
    job.assert_shows_the_first_three_as_open().await;
}

#[tokio::test]
async fn a_copy_that_is_sealed_before_the_restore_ends_is_replaced_in_its_turn() {
    let case = async |(extent, is_killed)| {
        let job = Move::prepare().await;
        let mut restore = job.restore_a_covered_put().await;
        // Each reading of the old cluster's seals begins there. The second comes after the copy.
        job.bucket.close_gate(Method::GET, "/manifest", 1);
        job.bucket.wait_at_gate().await;
        job.seal_the_second_docket(extent).await;
        if is_killed {
            restore.kill().await.unwrap();
            restore = job.restore();
        }
        job.finish(restore).await;
        job.assert_shows_the_first_three_as_open().await;
    };
    tokio::join!(case(("--through 2", false)), case(("--forever", true)));
}

fn reworded(revision: u64, docket: &str) -> [Filing; 1] {
    [Filing { text: "immunity reworded".into(), ..in_docket(0, revision, docket) }]
}

#[tokio::test]
async fn a_writers_correction_that_a_past_seal_matches_is_not_replaced() {
    let case = async |(revision, is_killed)| {
        let job = Move::prepare().await;
        let mut restore = job.restore_until("dense/0/puts-000000").await;
        job.commit_with_old_docket().await;
        job.refile(revision, "second").await;
        job.seal_and_lift("old").await;
        job.target.load(&reworded(revision, "old")).await;
        if is_killed {
            restore.kill().await.unwrap();
            job.assert_cannot_choose(revision).await;
            job.source.load(&reworded(revision, "old")).await;
            restore = job.restore();
        }
        job.finish(restore).await;
        assert_eq!(job.first_filing().await, ["immunity reworded", "old"]);
    };
    tokio::join!(case((2, false)), case((2, true)), case((1, true)));
}

/// The writer aims at the filing that is being copied, and hits the moment between the look and the copy in most runs.
#[tokio::test]
async fn a_writer_that_comes_just_before_a_copy_does_not_stop_the_restore() {
    let all_in = |docket| Vec::from_iter((0..120).map(|rank| in_docket(rank, 1, docket)));
    let job = Move::of(&all_in("old")).await;
    let mut restore = job.restore_until("dense/0/puts-000000").await;
    job.commit_with_old_docket().await;
    job.source.load(&all_in("second")).await;
    job.refile(1, "second").await;
    job.seal_and_lift("old").await;
    job.bucket.open_gate();
    let mut corrected = Vec::new();
    while restore.try_wait().unwrap().is_none() {
        let left = job.target.post("/v1/indexes/keyword/list", json!({"filter": {"docket": "old"}})).await;
        tokio::time::sleep(std::time::Duration::from_millis(7 * (corrected.len() as u64 % 9))).await;
        let Some(id) = left.ok().and_then(|left| left["documents"].get(1).map(|it| it["id"].clone())) else {
            continue;
        };
        let put = json!({"op": "put", "id": id, "revision": 1, "text": "corrected"});
        if job.target.try_write("keyword", json!({"ops": [put]})).await.is_ok() {
            corrected.push(id);
        }
    }
    assert!(restore.wait().await.unwrap().success());
    let session = settled(&job.target).await;
    for id in corrected {
        let read = job.target.read("keyword", json!({"ids": [id], "session": session})).await;
        assert_eq!(read["documents"][0]["text"], "corrected");
    }
}

#[tokio::test]
async fn a_copy_that_is_sealed_and_reworded_under_its_revision_is_replaced_or_stops_the_restore() {
    let case = async |is_killed| {
        let job = Move::prepare().await;
        let mut restore = job.restore_a_covered_put().await;
        job.bucket.close_gate(Method::GET, "/manifest", 1);
        job.bucket.wait_at_gate().await;
        job.refile(2, "open").await;
        job.seal_and_lift("second").await;
        job.source.load(&reworded(2, "second")).await;
        if is_killed {
            restore.kill().await.unwrap();
            job.assert_cannot_choose(2).await;
            job.target.load(&reworded(2, "second")).await;
            restore = job.restore();
        }
        job.finish(restore).await;
        assert_eq!(job.first_filing().await, ["immunity reworded", "second"]);
    };
    tokio::join!(case(false), case(true));
}

#[tokio::test]
async fn a_restore_does_not_chase_a_filing_that_is_edited_after_its_rule_was_lifted() {
    let job = Move::prepare().await;
    let restore = job.restore_until("dense/0/puts-000000").await;
    job.commit_with_old_docket().await;
    job.refile(2, "second").await;
    job.seal_and_lift("old").await;
    job.source.load_into(&["keyword"], &[in_docket(0, 3, "old")]).await;
    job.bucket.close_gate(Method::GET, "/manifest", 1);
    job.bucket.wait_at_gate().await;
    job.source.load(&reworded(4, "old")).await;
    job.finish(restore).await;
    assert_eq!(job.first_filing().await, ["immunity", "old"]);
}

#[tokio::test]
async fn a_forced_recovery_of_the_old_cluster_meanwhile_leaves_the_new_one_closed() {
    let mut job = Move::prepare().await;
    let restore = job.restore_until("dense/0/puts-000000").await;
    force_recovery(&mut job.source).await;
    job.finish(restore).await;
    job.target.try_search(json!({})).await.unwrap_err().assert(503, "unavailable", "`tidemark open`");
}

#[tokio::test]
async fn a_revision_that_the_restore_took_back_cannot_be_read_or_held_at_its_commit() {
    let job = Move::of(&corrections::in_old_docket()).await;
    corrections::correct_and_expire(&job.source).await;
    let restore = job.restore_until("dense/0/puts-000000").await;
    let at = job.commit_with_old_docket().await;
    Desk::new().run(&job.source, "seal --where docket=old --forever").await.unwrap();
    job.finish(restore).await;

    let read = job.target.post("/v1/indexes/keyword/read", json!({"ids": names(0..3), "at": at})).await;
    read.unwrap_err().assert(410, "view_expired", "end of the restore");
    let mut held = job.target.post("/v1/holds", json!({"ttl_seconds": 60})).await.unwrap()["at"].take();
    job.target.search(json!({"at": held})).await;
    held["keyword"] = at;
    job.target.try_search(json!({"at": held})).await.unwrap_err().assert(410, "view_expired", "restore");
    let hold = job.target.post("/v1/holds", json!({"ttl_seconds": 60, "at": held})).await;
    hold.unwrap_err().assert(410, "view_expired", "end of the restore");
}

#[tokio::test]
async fn an_import_after_the_restore_seals_no_revision_that_it_took_back() {
    let (job, desk) = (Move::of(&corrections::in_old_docket()).await, Desk::new());
    corrections::correct_and_expire(&job.source).await;
    let restore = job.restore_until("dense/0/puts-000000").await;
    job.commit_with_old_docket().await;
    desk.run(&job.source, "seal --where docket=old --forever").await.unwrap();
    job.finish(restore).await;

    desk.run(&job.source, "seals export seals.jsonl").await.unwrap();
    desk.run(&job.target, "seals import seals.jsonl").await.unwrap();
    desk.run(&job.target, "seal --where docket=old --forever").await.unwrap();
    assert_eq!(shown(&job.target).await, names(0..2));

    job.target.load(&[in_docket(0, 2, "moved")]).await;
    let sealed = desk.json(&job.target, "seal --where docket=open --through 1").await;
    assert!(
        sealed["documents"].as_array().unwrap().iter().any(|it| it["id"] == names([0])[0]),
        "the restore's last commit can be read, so what was replaced since is covered: {sealed}"
    );
}

#[tokio::test]
async fn a_cluster_takes_no_hold_until_its_restore_ends() {
    let job = Move::prepare().await;
    let hold = async || job.target.post("/v1/holds", json!({"ttl_seconds": 60})).await;
    let restore = job.restore_until("dense/0/puts-000000").await;
    hold().await.unwrap_err().assert(503, "unavailable", "until its restore ends");
    job.finish(restore).await;
    hold().await.unwrap();
}

#[tokio::test]
async fn a_rule_that_the_old_cluster_takes_meanwhile_spares_what_writers_have_replaced_in_the_new_one() {
    let job = Move::prepare().await;
    let restore = job.restore_until("dense/0/puts-000000").await;
    job.target.load(&[in_docket(3, 1, "later")]).await;
    job.target.load_into(&["keyword"], &[in_docket(3, 2, "open")]).await;
    Desk::new().run(&job.source, "seal --where docket=later --forever").await.unwrap();
    job.finish(restore).await;
    assert_eq!(shown(&job.target).await, names(0..4));
}

#[tokio::test]
#[should_panic(expected = "the restored cluster shows the revision that the imported seal covers")]
async fn a_seal_by_filter_that_the_old_cluster_imports_meanwhile_binds_the_restored_revisions() {
    let ((job, first), desk) =
        (tokio::join!(Move::prepare(), Cluster::start_with(SMALL, |_| {})), Desk::new());
    first.load(&[in_docket(3, 1, "old")]).await;
    desk.run(&first, "seal --where docket=old --through 1").await.unwrap();
    desk.run(&first, "seals export seals.jsonl").await.unwrap();
    job.refile(2, "open").await;
    let restore = job.restore_until("dense/0/puts-000000").await;
    desk.run(&job.source, "seals import seals.jsonl").await.unwrap();
    job.finish(restore).await;
    let old = ids(&job
        .target
        .search(json!({"filter": {"docket": "old"}, "session": settled(&job.target).await}))
        .await);
    assert_eq!(old, names([]), "the restored cluster shows the revision that the imported seal covers");
}

#[tokio::test]
#[should_panic(expected = "the restored cluster shows the sealed copy")]
async fn a_second_run_finds_a_copy_whose_rule_was_lifted_before_its_sweep() {
    let job = Move::prepare().await;
    let mut restore = job.restore_until("dense/0/puts-000000").await;
    job.commit_with_old_docket().await;
    job.refile(2, "second").await;
    let unswept = json!({"filter": {"docket": "old"}, "sweep": "none"});
    let rule = job.source.post("/v1/seal-rules", unswept).await.unwrap()["rule"].take();
    assert_eq!(rule["swept"], false);
    job.bucket.close_gate(Method::GET, "/manifest", 1);
    job.bucket.wait_at_gate().await;
    restore.kill().await.unwrap();
    Desk::new().run(&job.source, &format!("seals lift {}", rule["id"].as_str().unwrap())).await.unwrap();
    job.seal_the_second_docket("--through 2").await;
    job.bucket.open_gate();
    job.finish(job.restore()).await;
    assert_ne!(job.first_filing().await[1], "second", "the restored cluster shows the sealed copy");
}
