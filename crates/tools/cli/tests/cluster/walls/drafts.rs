//! Which draft's vectors a walled caller gets.

use std::process::Stdio;

use axum::http::Method;
use tidemark_core::TextHash;
use tokio::process::Command;

use super::*;
use crate::backup::bucket::Bucket;

/// Of three filings, those whose vectors a caller can both score and read.
async fn scored(caller: &Gateway, session: &Value) -> Vec<String> {
    let request =
        json!({"vector": [1, 1, 1, 1], "tokens": [[1, 1, 1, 1]], "exact": true, "session": session});
    let mut found = ids(&caller.search(request).await);
    found.sort();
    for index in &INDEXES[1..] {
        let read = caller.read(index, json!({"ids": names(0..3), "session": session})).await;
        let held = read["documents"].as_array().unwrap().iter().filter(|it| !it["revision"].is_null());
        assert_eq!(Vec::from_iter(held.map(|it| it["id"].as_str().unwrap())), found, "{index}");
    }
    found
}

/// Each filing comes with the text that its vectors name, if any. Returns a session that has all writes so far.
async fn put(cluster: &Cluster, indexes: &[&str], filings: &[(&Filing, Option<&str>)]) -> Value {
    for index in indexes {
        let named = |(filing, text): &(&Filing, Option<&str>)| {
            with(filing.put(index), json!({"text_sha256": text.map(TextHash::hex_of)}))
        };
        cluster.correct(index, Vec::from_iter(filings.iter().map(named))).await;
    }
    let mut session = json!("0.0.0");
    for index in INDEXES {
        session =
            cluster.try_write(index, json!({"ops": [], "session": session})).await.unwrap()["session"].take();
    }
    session
}

#[tokio::test]
async fn vectors_pass_only_beside_the_text_that_they_name_or_if_nothing_was_corrected() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let (texts, vectors) = INDEXES.split_at(1);
    let [plain, early, named] = [0, 1, 2].map(Filing::ranked);
    let later = |it: &Filing| Filing { text: format!("{} as amended", it.text), ..it.clone() };
    put(&cluster, texts, &[(&plain, None), (&early, None), (&named, None)]).await;
    // The second's first vectors are those of a correction that has yet to come.
    let first = [(&plain, None), (&early, Some(&*later(&early).text)), (&named, Some(&*named.text))];
    assert_eq!(scored(&ann, &put(&cluster, vectors, &first).await).await, names([0, 2]));

    let patches =
        [0, 2].map(|rank| json!({"op": "patch", "id": name(rank), "revision": 1, "set": {"matter": "M-2"}}));
    cluster.correct("keyword", patches.to_vec()).await;
    assert_eq!(scored(&ann, &put(&cluster, &[], &[]).await).await, names([0, 2]));

    let session =
        put(&cluster, texts, &[(&later(&plain), None), (&later(&early), None), (&later(&named), None)]).await;
    assert_eq!((scored(&ann, &session).await, scored(&cluster, &session).await), (names([1]), names(0..3)));
    let session = put(&cluster, vectors, &[(&plain, Some(&later(&plain).text))]).await;
    assert_eq!(scored(&ann, &session).await, names([0, 1]));

    for (index, hash, cause) in
        [("dense", "7".into(), "64 hex"), ("keyword", TextHash::hex_of(""), "only a put of vectors")]
    {
        let ops = [with(plain.put(index), json!({"text_sha256": hash}))];
        cluster.try_write(index, json!({"ops": ops})).await.unwrap_err().assert(
            400,
            "invalid_request",
            cause,
        );
    }
}

#[tokio::test]
async fn a_hold_keeps_the_vectors_that_name_its_text_through_a_correction() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let [plain, named, moved] = [0, 1, 2].map(Filing::ranked);
    let (texts, vectors) = INDEXES.split_at(1);
    put(&cluster, texts, &[(&plain, None), (&named, None), (&moved, None)]).await;
    let first = [(&plain, None), (&named, Some(&*named.text)), (&moved, Some(&*moved.text))];
    let session = put(&cluster, vectors, &first).await;
    let hold = ann.post("/v1/holds", json!({"ttl_seconds": 600, "session": session})).await.unwrap();

    let later = |it: &Filing| Filing { text: format!("{} as amended", it.text), ..it.clone() };
    let walled = in_matter("M-7", later(&moved));
    let session =
        put(&cluster, texts, &[(&later(&plain), None), (&later(&named), None), (&walled, None)]).await;
    assert_eq!(scored(&ann, &session).await, names([]));
    for index in vectors {
        let read = ann.read(index, json!({"ids": names(0..3), "at": hold["at"][index]})).await;
        let revisions = [0, 1, 2].map(|place| read["documents"][place]["revision"].as_u64());
        assert_eq!(revisions, [None, Some(1), None], "{index}");
    }
}

#[tokio::test]
async fn a_restore_remembers_which_halves_were_corrected() {
    let (source, folder) = (start().await, tempfile::tempdir().unwrap());
    let (texts, vectors) = INDEXES.split_at(1);
    let [plain, new_text, new_vectors] = [0, 1, 2].map(Filing::ranked);
    put(&source, &INDEXES, &[(&plain, None), (&new_text, None), (&new_vectors, None)]).await;
    let new_text = Filing { text: "immunity, as amended".into(), ..new_text };
    put(&source, texts, &[(&plain, None), (&new_text, None)]).await;
    put(&source, vectors, &[(&plain, None), (&Filing { id: name(2), ..Filing::ranked(9) }, None)]).await;

    let run = async |words: &[&str], cluster: &Cluster| {
        let join = format!("--join={}", cluster.local.layout.seeds());
        outcome(Command::new(PROGRAM).args(words).arg(folder.path()).arg(join)).await.unwrap();
    };
    run(&["backup", "create"], &source).await;
    let (target, _desk, ann) = with_walled_analyst().await;
    run(&["restore", &format!("--seals-from={}", source.local.layout.seeds())], &target).await;
    let session = put(&target, &[], &[]).await;
    assert_eq!((scored(&ann, &session).await, scored(&target, &session).await), (names([0]), names(0..3)));
    let session = put(&target, vectors, &[(&new_text, Some(&*new_text.text))]).await;
    assert_eq!(scored(&ann, &session).await, names([0, 1]));
}

#[tokio::test]
async fn a_correction_that_overtakes_a_restored_text_hides_the_restored_vectors() {
    let (source, bucket) =
        tokio::join!(Cluster::start_with(Settings { partitions: 1, ..SETTINGS }, |_| {}), Bucket::start());
    let filings = [0, 1, 2].map(Filing::ranked);
    source.load(&filings).await;
    bucket.place.run("backup create", Some(&source)).await.unwrap();

    let (target, _desk, ann) = with_walled_analyst().await;
    bucket.close_gate(Method::GET, "keyword/0/puts-000000", 1);
    let words = format!("restore --seals-from={}", source.local.layout.seeds());
    let mut restore = bucket.place.command(&words, Some(&target)).stdout(Stdio::null()).spawn().unwrap();
    bucket.wait_at_gate().await;
    let [same, new_fields, new_text] = filings;
    let new_text = Filing { text: "immunity, as amended".into(), ..new_text };
    put(&target, &INDEXES[..1], &[(&same, None), (&in_matter("M-1", new_fields), None), (&new_text, None)])
        .await;
    bucket.open_gate();
    assert!(restore.wait().await.unwrap().success());

    let session = put(&target, &[], &[]).await;
    assert_eq!((scored(&ann, &session).await, scored(&target, &session).await), (names(0..2), names(0..3)));
    let session = put(&target, &INDEXES[1..], &[(&new_text, Some(&*new_text.text))]).await;
    assert_eq!(scored(&ann, &session).await, names(0..3));
}
