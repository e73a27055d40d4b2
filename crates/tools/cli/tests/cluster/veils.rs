//! What a veil hides under lag and faults, in reads and imports, and after an erasure.

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::{deleted_revision, in_docket, shown},
};

/// From now on, each put in the docket becomes a veil.
async fn veil_docket(cluster: &Cluster) {
    let rule = json!({"filter": {"docket": "sealed"}, "imported": true, "sweep": "matching"});
    cluster.post("/v1/seal-rules", rule).await.unwrap();
}

#[tokio::test]
async fn a_veil_hides_at_once_when_one_replica_is_dead_and_the_other_a_minute_late() {
    let settings = Settings { partitions: 1, retention_ms: 600_000, lag_bound_ms: 600_000, ..SETTINGS };
    let mut cluster = Cluster::start_with(settings, |_| {}).await;
    veil_docket(&cluster).await;
    let session = cluster.load(&Vec::from_iter((0..120).map(|rank| in_docket(rank, 1, "open")))).await;
    let first = cluster.search(json!({"session": session})).await;
    let hold = json!({"ttl_seconds": 3600, "label": "cited", "at": commits(&first)});
    let held = cluster.post("/v1/holds", hold).await.unwrap()["at"].take();
    let late = cluster.node("shard-2");
    late.stop().await;
    late.arguments.push("--apply-delay=keyword=60s".into());
    cluster.start_stopped().await;

    let entered = Vec::from_iter((0..60).map(|rank| in_docket(rank, 1, "sealed").put("keyword")));
    let saved = cluster.write("keyword", entered).await;
    cluster.node("shard-1").kill().await;
    for gateway in &cluster.gateways {
        let answer = gateway.search(json!({"total": true, "limit": 50})).await;
        assert!(answer["stages"]["keyword"]["commit"].as_u64() < saved["commit"].as_u64());
        assert_eq!((ids(&answer), &answer["total"]), (names(60..110), &json!(60)));
        assert_eq!(ids(&gateway.search(json!({"at": held, "limit": 50})).await), names(60..110));
        assert_eq!(ids(&gateway.search(json!({"cursor": first["cursor"]})).await)[0], name(60));
        assert_eq!(gateway.get(&format!("/v1/documents/{}", name(0))).await.unwrap_err().status, 404);
        for index in INDEXES {
            let expected = json!({"id": name(0), "revision": 1, "deleted_revision": null, "veiled": true});
            assert_eq!(gateway.read(index, json!({"ids": [name(0)]})).await["documents"][0], expected);
        }
    }
}

#[tokio::test]
async fn an_import_neither_overwrites_veiled_vectors_nor_leaves_them_in_a_redaction() {
    let cluster = Cluster::start().await;
    let desk = Desk::new();
    let draft = json!({"id": "a", "text": "Jane Doe", "docket": "sealed", "vector": [1, 0, 0, 0], "tokens": [[1, 0, 0, 0]]});
    desk.write("draft.jsonl", [draft]);
    desk.write("public.jsonl", [json!({"id": "a", "text": "a minor", "docket": "open"})]);
    desk.run(&cluster, "import draft.jsonl --revision 2").await.unwrap();
    veil_docket(&cluster).await;

    let refused = desk.run(&cluster, "import public.jsonl --revision 2 --redact").await.unwrap_err();
    assert_says(&refused, &["would not remove any vectors"]);
    let session =
        desk.json(&cluster, "import public.jsonl --revision 2 --blank-vectors").await["session"].take();
    let read = cluster.read("dense", json!({"ids": ["a"], "session": session})).await;
    assert_eq!(read["documents"][0]["vector"][0].as_f64().map(f64::round), Some(1.0));
}

#[tokio::test]
async fn a_text_file_corrects_a_filing_of_which_only_a_veil_was_saved() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    let desk = Desk::new();
    veil_docket(&cluster).await;
    let draft =
        json!({"op": "put", "id": "a.txt", "revision": 1, "text": "draft", "fields": {"docket": "sealed"}});
    cluster.try_write("keyword", json!({"ops": [draft], "wait": "searchable"})).await.unwrap();
    std::fs::write(desk.path().join("a.txt"), "immunity").unwrap();
    desk.run(&cluster, "import a.txt --revision 1 --blank-vectors").await.unwrap();
    let read = cluster.read("keyword", json!({"ids": ["a.txt"], "session": cluster.load(&[]).await})).await;
    assert_eq!(read["documents"][0]["text"], "immunity", "{read}");
}

#[tokio::test]
async fn an_erasure_removes_what_veils_hide_and_spares_a_correction() {
    let settings = Settings { partitions: 1, retention_ms: 2000, ..SETTINGS };
    let mut cluster = Cluster::start_with(settings, |_| {}).await;
    let secret = "the informant is Quillfeather";
    let draft =
        |rank| Filing { fields: json!({"docket": "sealed", "note": secret}), ..in_docket(rank, 1, "sealed") };
    cluster.load(&[draft(0), draft(1), in_docket(2, 1, "open")]).await;
    let root = cluster.node("shard-1").folder.parent().unwrap().to_owned();
    let is_kept = || {
        files_under(&root).values().any(|bytes| bytes.windows(secret.len()).any(|it| it == secret.as_bytes()))
    };
    eventually("a checkpoint", async || is_kept().then_some(())).await;
    veil_docket(&cluster).await;
    cluster.load_into(&["keyword"], &[in_docket(1, 1, "open")]).await;
    assert_eq!(deleted_revision(&cluster, 0).await, Value::Null);

    Desk::new().run(&cluster, "erase --wait --timeout 3min").await.unwrap();
    assert_eq!(deleted_revision(&cluster, 0).await, Value::Null);
    let stamp = cluster.write("keyword", json!([])).await["commit"].take();
    let late = json!({"ops": [in_docket(0, 1, "open").put("keyword")], "stamp": stamp, "wait": "searchable"});
    assert_eq!(cluster.try_write("keyword", late).await.unwrap()["superseded"], json!([]));
    assert_eq!(shown(&cluster).await, names(1..3));
    let missing = cluster.get("/v1/indexes/dense/missing").await.unwrap();
    assert_eq!(missing["documents"][0]["id"], json!(name(0)));
    cluster.load_into(&["dense", "token"], &[in_docket(0, 1, "open")]).await;
    assert_eq!(shown(&cluster).await, names(0..3));
    cluster.kill_all().await;
    assert!(!is_kept());
}

const SMALL: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 600_000, ..SETTINGS };

#[tokio::test]
async fn importing_a_clusters_own_file_spares_a_correction_that_came_after_the_export() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    let desk = Desk::new();
    cluster.load(&[0, 1].map(|rank| in_docket(rank, 1, "sealed"))).await;
    veil_docket(&cluster).await;
    desk.run(&cluster, "seals export file").await.unwrap();
    cluster.load(&[in_docket(0, 1, "open")]).await;
    desk.run(&cluster, "seals import file").await.unwrap();
    assert_eq!(shown(&cluster).await, names([0]));
}

#[tokio::test]
async fn an_exported_seal_of_two_dockets_hides_a_filings_draft_in_either() {
    let start = || Cluster::start_with(SMALL, |_| {});
    let (source, target) = tokio::join!(start(), start());
    let desk = Desk::new();
    let dockets = ["first", "second", "open"];
    for docket in dockets {
        let stamp = source.write("keyword", Vec::<Value>::new()).await["commit"].take();
        let ops = [0, 1, 2].map(|rank| in_docket(rank, 1, docket).put("keyword"));
        source.try_write("keyword", json!({"ops": ops, "stamp": stamp})).await.unwrap();
    }
    desk.run(&source, r#"seal --filter {"docket":["first","second"]} --through 1"#).await.unwrap();
    desk.run(&source, "seals export file").await.unwrap();

    target.load(&[0, 1, 2].map(|rank| in_docket(rank, 1, dockets[rank]))).await;
    desk.run(&target, "seals import file").await.unwrap();
    assert_eq!(shown(&target).await, names([2]));
}
