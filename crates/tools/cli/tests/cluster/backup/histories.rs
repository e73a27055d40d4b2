//! Every short history of a filing, around a backup and each kind of seal, ends in a restored cluster as in the old one,
//! once an admin has released the filings that were ever in a rule's docket.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use super::{Place, past_seals::seal_and_lift, refusals::RESTORE, two_clusters::restore};
use crate::{analyst::Desk, deciding::settle, harness::*, seals::in_docket};

const BRIEF: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 1000, ..SETTINGS };
const DOCKETS: [&str; 4] = ["open", "ruled", "through", "lifted"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Edit {
    SameRevision,
    FieldsOnly,
    Whole,
}

/// What the keyword writer sends to the new cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Replay {
    Newest,
    BothInOneBatch,
    NewestThenLateCopy,
}

#[derive(Clone, Copy, Debug)]
struct History {
    dockets: [&'static str; 2],
    edit: Edit,
    is_backed_up: bool,
    replay: Replay,
}

fn all_histories() -> Vec<History> {
    let mut all = Vec::new();
    for dockets in DOCKETS.into_iter().flat_map(|first| DOCKETS.map(|second| [first, second])) {
        for edit in [Edit::SameRevision, Edit::FieldsOnly, Edit::Whole] {
            for replay in [Replay::Newest, Replay::BothInOneBatch, Replay::NewestThenLateCopy] {
                all.extend([true, false].map(|is_backed_up| History { dockets, edit, is_backed_up, replay }));
            }
        }
    }
    // Under one revision, a late copy is a second correction.
    all.retain(|it| (it.edit, it.replay) != (Edit::SameRevision, Replay::NewestThenLateCopy));
    all
}

/// The first or the second put of each chosen history.
fn puts(step: usize, is_chosen: impl Fn(&History) -> bool) -> Vec<Filing> {
    let put = |(rank, history): (usize, History)| {
        let revision = if history.edit == Edit::SameRevision { 1 } else { 1 + step as u64 };
        in_docket(rank, revision, history.dockets[step])
    };
    all_histories().into_iter().enumerate().filter(|(_, it)| is_chosen(it)).map(put).collect()
}

/// Each filing's docket and revisions.
async fn shown(cluster: &Cluster) -> BTreeMap<String, Value> {
    let search = json!({"session": cluster.load(&[]).await, "limit": 1000, "candidates": 1000});
    let entry = |hit: &Value| (hit["id"].as_str().unwrap().into(), json!([hit["fields"], hit["revisions"]]));
    cluster.search(search).await["hits"].as_array().unwrap().iter().map(entry).collect()
}

#[tokio::test]
async fn once_the_writers_have_delivered_again_a_restored_cluster_shows_what_the_old_one_does() {
    let (source, desk) = (Cluster::start_with(BRIEF, |_| {}).await, Desk::new());
    let folder = tempfile::tempdir().unwrap();
    let (place, vectors) = (Place::folder(folder.path()), ["dense", "token"]);
    source.load(&puts(0, |it| it.is_backed_up)).await;
    place.run("backup create", Some(&source)).await.unwrap();
    source.load(&puts(0, |it| !it.is_backed_up)).await;
    source.load_into(&vectors, &puts(1, |it| it.edit == Edit::Whole)).await;
    source.load_into(&["keyword"], &puts(1, |_| true)).await;
    source.outlive(&commits(&source.search(json!({"session": source.load(&[]).await})).await)).await;
    desk.run(&source, "seal --where docket=ruled --forever").await.unwrap();
    desk.run(&source, "seal --where docket=through --through 2").await.unwrap();
    seal_and_lift(&desk, &source, "lifted").await;
    let expected = shown(&source).await;
    assert_eq!(expected.len(), puts(1, |it| it.dockets[1] == "open").len());

    let (moved, rescued) = tokio::join!(restore(&place, &source), Cluster::start_with(BRIEF, |_| {}));
    place.run(RESTORE, Some(&rescued)).await.unwrap();
    for target in [moved, rescued] {
        assert!(shown(&target).await.values().all(|it| it[0]["docket"] == "open"));
        target.load_into(&vectors, &puts(0, |it| !it.is_backed_up)).await;
        let mut batch = puts(0, |it| it.replay == Replay::BothInOneBatch);
        batch.extend(puts(1, |_| true));
        target.load_into(&["keyword"], &batch).await;
        target.load_into(&["keyword"], &puts(0, |it| it.replay == Replay::NewestThenLateCopy)).await;
        target.load_into(&vectors, &puts(1, |it| it.edit == Edit::Whole)).await;
        let (found, mut withheld) = (shown(&target).await, Vec::new());
        for (rank, history) in all_histories().iter().enumerate() {
            match (found.get(&name(rank)), expected.get(&name(rank))) {
                (None, Some(_)) if history.dockets[0] != "open" => withheld.push(rank),
                (found, expected) => assert_eq!(found, expected, "{history:?}"),
            }
        }
        settle(&target, &withheld, "--public --whole").await.unwrap();
        assert_eq!(shown(&target).await, expected);
    }
}
