//! Withholdings and releases reach another cluster by every route: a backup, its follower, a seals file and an audit log.

use serde_json::{Value, json};

use super::{
    Place,
    refusals::RESTORE,
    settled,
    two_clusters::{SMALL, restore},
};
use crate::{
    analyst::Desk,
    deciding::{lift, make_rule, release, settle, withheld},
    harness::*,
    seals::{audit_log, deleted_revision, in_docket, shown},
};

async fn start() -> Cluster {
    Cluster::start_with(SMALL, |_| {}).await
}

fn filed(ranks: impl IntoIterator<Item = usize>, revision: u64, docket: &str) -> Vec<Filing> {
    ranks.into_iter().map(|rank| in_docket(rank, revision, docket)).collect()
}

/// Whether each index gives out its content of a filing.
async fn readable(cluster: &Cluster, rank: usize) -> [bool; 3] {
    let read = json!({"ids": [name(rank)], "session": settled(cluster).await});
    let has = async |index, key| !cluster.read(index, read.clone()).await["documents"][0][key].is_null();
    [has("keyword", "text").await, has("dense", "vector").await, has("token", "tokens").await]
}

#[tokio::test]
async fn what_was_withheld_and_decided_after_the_backup_holds_whichever_way_it_travels() {
    let (source, followed, from_log) = tokio::join!(start(), start(), start());
    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    source.load(&filed(0..6, 1, "open")).await;
    let rule = make_rule(&source, "sealed", "--forever").await;
    source.load_into(&["keyword"], &filed([0], 1, "sealed")).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let from_file = restore(&place, &source).await;
    place.run(RESTORE, Some(&from_log)).await.unwrap();
    let scored = async |cluster: &Cluster| {
        let search = json!({"text": "immunity", "session": cluster.load(&[]).await});
        cluster.post("/v1/search", search).await.unwrap()["hits"].take()
    };
    assert_eq!(scored(&from_file).await, scored(&source).await);

    // They are more than a follower keeps in its seals file. The backup has drafts of the first four, which match no rule.
    source.load_into(&["keyword"], &filed((1..5).chain(6..5000), 1, "sealed")).await;
    let correction = filed([2], 2, "sealed");
    source.load(&correction).await;
    release(&source, &[2]).await;
    settle(&source, &[3], "--public --whole").await.unwrap();
    settle(&source, &[4], "--sealed").await.unwrap();
    // Then only the facts hide anything.
    lift(&source, &rule).await;
    place.run("backup follow --once", Some(&source)).await.unwrap();
    place.run(RESTORE, Some(&followed)).await.unwrap();
    desk.run(&source, "seals export file").await.unwrap();
    let has_lift = async || Some(audit_log(&source)).filter(|log| log.contains("outcome=lifted"));
    std::fs::write(desk.path().join("log"), eventually("the lift is logged", has_lift).await).unwrap();
    for _ in 0..2 {
        desk.run(&from_file, "seals import file").await.unwrap();
        desk.run(&from_log, "seals import --logs-are-whole --audit-log log").await.unwrap();
    }

    for (route, cluster) in [("follower", followed), ("file", from_file), ("log", from_log)] {
        assert_eq!(
            (shown(&cluster).await, withheld(&cluster).await),
            (names([3, 5]), vec![0, 1, 2]),
            "{route}"
        );
        assert_eq!(deleted_revision(&cluster, 4).await, 1, "{route}");
        cluster.load_into(&["keyword"], &correction).await;
        assert_eq!(readable(&cluster, 2).await, [true, false, false], "{route}");
        cluster.load(&correction).await;
        cluster
            .load(
                &[filed([0, 1, 4999], 1, "open"), filed([4], 2, "open"), filed([5000], 1, "sealed")].concat(),
            )
            .await;
        assert_eq!(shown(&cluster).await, names([2, 3, 5, 5000]), "{route}");
    }
}

#[tokio::test]
async fn a_restore_shows_only_the_texts_that_were_released() {
    let (source, restored) = tokio::join!(start(), start());
    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    make_rule(&source, "sealed", "--forever").await;
    source.load(&filed(0..5, 1, "sealed")).await;
    release(&source, &[0]).await;
    // They are more than a page has.
    source.load_into(&["keyword"], &filed(5..4200, 1, "sealed")).await;
    place.run("backup create", Some(&source)).await.unwrap();

    // The backup has the draft of filing 2, and the admin judges its correction.
    source.load(&filed([2], 2, "open")).await;
    release(&source, &[1, 2]).await;
    settle(&source, &[3], "--sealed").await.unwrap();
    place.run("backup follow --once", Some(&source)).await.unwrap();
    place.run(RESTORE, Some(&restored)).await.unwrap();
    assert_eq!(shown(&restored).await, names([0, 1]));
    assert!(withheld(&restored).await.into_iter().eq([2].into_iter().chain(4..4200)));

    // A replay undoes no release, and a release covers no other text.
    restored.load(&filed(0..5, 1, "sealed")).await;
    restored.load(&[Filing { text: "immunity of a minor".into(), ..in_docket(1, 1, "sealed") }]).await;
    assert_eq!(shown(&restored).await, names([0]));

    for line in ["seals withheld", "seals settle --all --sealed --yes"] {
        desk.run(&restored, line).await.unwrap();
    }
    assert_eq!((shown(&restored).await, withheld(&restored).await), (names([0]), vec![]));
    assert_eq!(deleted_revision(&restored, 4199).await, 1);
}

#[tokio::test]
async fn a_draft_that_was_stamped_before_the_backup_undoes_no_restored_correction() {
    let source = start().await;
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    let stamp = source.write("keyword", json!([])).await["commit"].take();
    source.load(&[in_docket(0, 1, "corrected")]).await;
    place.run("backup create", Some(&source)).await.unwrap();

    let target = restore(&place, &source).await;
    let late = json!({"ops": [in_docket(0, 1, "draft").put("keyword")], "stamp": stamp});
    let session = target.try_write("keyword", late).await.unwrap()["session"].take();
    assert_eq!(target.search(json!({"session": session})).await["hits"][0]["fields"]["docket"], "corrected");
}

#[tokio::test]
async fn an_erasure_after_a_restore_removes_nothing_that_is_only_withheld() {
    let (source, desk) = (start().await, Desk::new());
    let place = Place::folder(&desk.path().join("backup"));
    let session = source.load(&filed(0..2, 1, "sealed")).await;
    let cited = source.search(json!({"receipt": true, "session": session})).await["receipt"].take();
    place.run("backup create", Some(&source)).await.unwrap();
    make_rule(&source, "sealed", "--forever").await;
    settle(&source, &[1], "--sealed").await.unwrap();

    let target = restore(&place, &source).await;
    desk.run(&target, "erase --wait --yes --keep-withheld").await.unwrap();
    release(&target, &[0]).await;
    let opened: Value = target.post("/v1/receipts/open", json!({"receipt": cited})).await.unwrap();
    assert_eq!((readable(&target, 0).await, ids(&opened)), ([true; 3], names([0])));
}
