//! What happens in either cluster while a restore runs.

use std::process::Stdio;

use axum::http::Method;
use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::process::Child;

use super::{bucket::Bucket, corrections, replays::force_recovery, settled};
use crate::{
    analyst::Desk,
    deciding::{import_old_seal, release, settle},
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

    /// Makes a rule on the old cluster and lifts it, which still binds the backup.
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

    async fn finish(&self, mut restore: Child) {
        self.bucket.open_gate();
        assert!(restore.wait().await.unwrap().success());
        let refusal = self.target.try_search(json!({})).await.err();
        if refusal.is_some_and(|refusal| refusal.error["message"].to_string().contains("caught up")) {
            crate::closure::open(&self.target).await;
        }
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
    release(&job.target, &[0]).await;
    assert_eq!(shown(&job.target).await, names(0..3));
}

#[tokio::test]
async fn a_rule_from_meanwhile_binds_before_any_gateway_has_swept_for_it() {
    let mut job = Move::prepare().await;
    job.refile(2, "open").await;
    for name in ["gateway-1", "gateway-2"] {
        job.target.node(name).stop().await;
    }
    let mut restore = job.restore_until("dense/0/puts-000000").await;
    Desk::new().run(&job.source, "seal --where docket=old --forever").await.unwrap();
    job.bucket.open_gate();
    assert!(restore.wait().await.unwrap().success());
    job.target.start_stopped().await;
    assert_eq!(shown(&job.target).await, names([1, 2]));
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
async fn a_seal_that_the_old_cluster_takes_meanwhile_destroys_no_correction() {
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
        corrections::assert_only_new_revisions_return(&job.target, extent).await;
    }
}

#[tokio::test]
async fn a_correction_meets_no_rule_that_was_lifted_meanwhile() {
    let (job, desk) = (Move::prepare().await, Desk::new());
    let rule = desk.json(&job.source, "seal --where docket=later --forever").await["rule"]["id"].take();
    let restore = job.restore_until("dense/0/puts-000000").await;
    desk.run(&job.source, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    job.refile(2, "later").await;
    desk.run(&job.source, "seal --where docket=old --forever").await.unwrap();
    job.finish(restore).await;
    assert_eq!(shown(&job.target).await, names(1..3));
    job.target.load(&[in_docket(0, 2, "later"), in_docket(3, 1, "later")]).await;
    release(&job.target, &[0]).await;
    assert_eq!(shown(&job.target).await, names(0..4));
}

fn reworded(revision: u64, docket: &str) -> [Filing; 1] {
    [Filing { text: "immunity reworded".into(), ..in_docket(0, revision, docket) }]
}

#[tokio::test]
async fn a_writers_correction_that_a_lifted_rule_matches_is_not_replaced() {
    let case = async |(revision, is_killed)| {
        let job = Move::prepare().await;
        let mut restore = job.restore_until("dense/0/puts-000000").await;
        job.commit_with_old_docket().await;
        job.refile(revision, "second").await;
        job.seal_and_lift("old").await;
        job.target.load(&reworded(revision, "old")).await;
        if is_killed {
            restore.kill().await.unwrap();
            job.source.load(&reworded(revision, "old")).await;
            restore = job.restore();
        }
        job.finish(restore).await;
        if is_killed {
            // The second run has tested the backup's revision against the rule.
            settle(&job.target, &[0], "--public --whole").await.unwrap();
        }
        assert_eq!(job.first_filing().await, ["immunity reworded", "old"]);
    };
    tokio::join!(case((2, false)), case((2, true)), case((1, true)));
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
    corrections::correct(&job.target).await;
    corrections::assert_only_new_revisions_return(&job.target, "--forever").await;

    job.target.load(&[in_docket(0, 3, "moved")]).await;
    let sealed = desk.json(&job.target, "seal --where docket=open --through 2").await;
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
async fn a_rule_that_the_old_cluster_takes_meanwhile_destroys_nothing_that_writers_have_put_in_the_new_one() {
    let job = Move::prepare().await;
    let restore = job.restore_until("dense/0/puts-000000").await;
    job.target.load(&[in_docket(3, 1, "later")]).await;
    job.target.load(&[in_docket(3, 2, "later")]).await;
    Desk::new().run(&job.source, "seal --where docket=later --forever").await.unwrap();
    job.finish(restore).await;
    release(&job.target, &[3]).await;
    assert_eq!(shown(&job.target).await, names(0..4));
}

#[tokio::test]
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
async fn a_second_run_shows_nothing_that_was_sealed_since_the_first() {
    let case = async |(extent, is_sealed_during_it): (&str, bool)| {
        let job = Move::prepare().await;
        job.restore_a_covered_put().await.kill().await.unwrap();
        job.seal_and_lift("old").await;
        if !is_sealed_during_it {
            job.seal_the_second_docket(extent).await;
        }
        let restore = job.restore_until("token/0/puts-000000").await;
        if is_sealed_during_it {
            job.seal_the_second_docket(extent).await;
        }
        job.finish(restore).await;
        assert_eq!(job.first_filing().await, [Value::Null, Value::Null]);
        assert_eq!(shown(&job.target).await, names(1..3));
        job.target.load(&[in_docket(0, 3, "open")]).await;
        release(&job.target, &[0]).await;
        assert_eq!(shown(&job.target).await, names(0..3));
    };
    tokio::join!(case(("--through 2", false)), case(("--through 2", true)), case(("--forever", true)));
}

#[tokio::test]
async fn an_old_seal_or_a_lifted_rule_from_meanwhile_binds_the_rows_that_were_there_before_it() {
    let case = async |is_old_seal| {
        let job = Move::prepare().await;
        job.refile(2, "open").await;
        let restore = job.restore_until("dense/0/puts-000000").await;
        job.commit_with_old_docket().await;
        job.target.load(&[in_docket(3, 1, "old")]).await;
        match is_old_seal {
            true => import_old_seal(&job.source, "old").await,
            false => job.seal_and_lift("old").await,
        }
        job.finish(restore).await;
        // A lifted rule concerns only the backup's rows.
        assert_eq!(shown(&job.target).await, names(if is_old_seal { 1..3 } else { 1..4 }));
    };
    tokio::join!(case(true), case(false));
}
