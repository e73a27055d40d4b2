//! What a receipt tells of filings that have been hidden since it was made.

use super::*;
use crate::analyst::assert_says;

#[tokio::test]
async fn a_receipt_withholds_a_filing_for_as_long_as_it_is_behind_the_wall() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let filings = Vec::from_iter(ranked(0..4).into_iter().map(|it| in_matter("M-1", it)));
    let request = json!({"session": cluster.load(&filings).await, "receipt": true});
    let receipts = [cluster.search(request.clone()).await, ann.search(request).await];
    let edited =
        |rank, matter| in_matter(matter, Filing { revision: 2, ..Filing::ranked(rank) }).put("keyword");
    let patch = |matter| json!({"op": "patch", "id": name(1), "revision": 1, "set": {"matter": matter}});
    // No vectors follow the edits, which alone must withhold nothing.
    for (ops, shown) in [
        (vec![edited(0, "M-7"), patch("M-7"), edited(2, "M-2")], names([2, 3])),
        (vec![patch("M-2")], names(1..4)),
    ] {
        cluster.correct("keyword", ops).await;
        for receipt in &receipts {
            let expected = async || (ids(&open(&ann, receipt).await) == shown).then_some(());
            eventually("the receipt follows the move", expected).await;
            assert_eq!(ids(&open(&cluster, receipt).await), names(0..4));
        }
    }
}

#[tokio::test]
async fn a_receipt_of_a_search_that_began_from_a_sealed_filing_does_not_tell_of_it() {
    let cluster = start().await;
    let source = |revision| Filing {
        revision,
        ..case("doe", "Doe v. Roe", &["512 U.S. 100"], "A frisk is a search.")
    };
    let citing = case("later", "Lee v. Moe", &[], "A frisk: see 512 U.S. 100.");
    cluster.load(&[citing]).await;
    let mut receipts = Vec::new();
    for revision in [1, 2] {
        let base = json!({"session": cluster.load(&[source(revision)]).await, "receipt": true, "timeout_ms": 30_000});
        for relation in ["like", "cites"] {
            let answer = cluster.post("/v1/search", with(base.clone(), json!({relation: "doe"}))).await;
            receipts.push((revision, relation, answer.unwrap()));
        }
    }
    cluster.write("dense", vec![json!({"op": "delete", "id": "doe", "revision": 1})]).await;
    for (revision, relation, answer) in receipts {
        let opened = open(&cluster, &answer).await;
        let expected = if revision == 1 { (vec![], "withheld") } else { (vec!["later".into()], "doe") };
        assert_eq!((ids(&opened), opened["request"][relation].as_str().unwrap()), expected);
    }
}

#[tokio::test]
async fn a_colleagues_check_reads_the_same_whether_a_cited_filing_is_walled_or_unknown() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let draft = "See Doe v. Roe, 512 U.S. 100 (\"a frisk is a search\"). Some say \"the informant had a relapse.\" \
                 See also Stahl v. Ohio, 392 U.S. 1.";
    let secret =
        case("secret", "Doe v. Roe", &["512 U.S. 100"], "A frisk is a search. The informant had a relapse.");
    let mut opened = Vec::new();
    for filing in [case("known", "Stahl v. Ohio", &["392 U.S. 1"], "A seizure."), in_matter("M-7", secret)] {
        let request = json!({"text": draft, "session": cluster.load(&[filing]).await, "receipt": true});
        let seen = open(&ann, &cluster.post("/v1/check", request).await.unwrap()).await;
        opened.push(["citations", "unchecked", "withheld", "hits"].map(|key| seen[key].clone()));
    }
    assert_eq!(opened[0], opened[1]);
    assert_eq!((&opened[0][0][0]["id"], &opened[0][2]), (&json!("known"), &json!([1])));
}

#[tokio::test]
async fn a_colleagues_check_does_not_tell_what_a_walled_filing_made_of_the_rest_of_the_draft() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let drafts = [
        // A name that is much like the filing's.
        "See Stahl v. Ohio, 392 U.S. 1. See Doe v. Southern Mills, 512 U.S. 100 (\"a frisk is allowed\").",
        // A parallel citation of another case, before or after.
        "See Stahl v. Ohio, 512 U.S. 100, 88 S. Ct. 1868 (1968).",
        "See Stahl v. Ohio, 88 S. Ct. 1868, 512 U.S. 100 (1968).",
        // A name that only the filing's title answers for.
        "See 512 U.S. 100. That was settled in Doe v. Northern Mills, as all agree.",
        // A short form that would else be taken for the case before.
        "See Doe v. Northern Mills, 512 U.S. at 101.",
    ];
    let known = case("known", "Stahl v. Ohio", &["392 U.S. 1", "88 S. Ct. 1868"], "A seizure.");
    cluster.load(&[case("before", "Brandt v. Iowa", &["512 U.S. 90"], "A warrant.")]).await;
    let secret = case("secret", "Doe v. Northern Mills", &["512 U.S. 100"], "A frisk is allowed.");
    let mut opened = Vec::new();
    for filing in [known, in_matter("M-7", secret)] {
        let session = cluster.load(&[filing]).await;
        for text in drafts {
            let checked =
                cluster.post("/v1/check", json!({"text": text, "session": session, "receipt": true}));
            let seen = open(&ann, &checked.await.unwrap()).await;
            opened.push(["citations", "unchecked", "withheld"].map(|key| seen[key].clone()));
        }
    }
    let (unknown, walled) = opened.split_at(drafts.len());
    let telling = Vec::from_iter((0..drafts.len()).filter(|&draft| unknown[draft] != walled[draft]));
    assert!(telling.is_empty(), "the wall shows in drafts {telling:?}: {unknown:?} {walled:?}");
    assert_eq!(
        Vec::from_iter(walled.iter().map(|it| it[2].clone())),
        [2, 1, 2, 1, 1].map(|place| json!([place]))
    );
}

#[tokio::test]
async fn a_whole_release_answers_its_own_rule_in_receipts_and_no_later_one() {
    let (cluster, desk) = (start().await, Desk::new());
    let filing = |revision, matter| in_matter(matter, Filing { revision, ..Filing::ranked(0) });
    let cited =
        cluster.search(json!({"session": cluster.load(&[filing(1, "M-7")]).await, "receipt": true})).await;
    let rule = async |matter| {
        desk.run(&cluster, &format!("seal --where matter={matter} --forever --yes")).await.unwrap();
        let rules = cluster.get("/v1/seal-rules").await.unwrap();
        let id = rules["rules"][0]["id"].as_str().unwrap().to_owned();
        desk.run(&cluster, &format!("seals lift {id}")).await.unwrap();
        desk.run(&cluster, "seals withheld").await.unwrap();
        id
    };
    cluster.load(&[filing(2, "M-7")]).await;
    let id = rule("M-7").await;
    assert_eq!(ids(&open(&cluster, &cited).await), names([]));
    desk.run(&cluster, &format!("seals settle --rule {id} --public --whole --yes")).await.unwrap();
    let is_shown = async || (ids(&open(&cluster, &cited).await) == names([0])).then_some(());
    eventually("the receipt has its hit again", is_shown).await;

    cluster.load(&[filing(3, "M-1")]).await;
    cluster.post("/v1/receipts/withhold", json!({"filter": {"matter": "M-7"}, "through": 1})).await.unwrap();
    assert_eq!(ids(&open(&cluster, &cited).await), names([]));
}

#[tokio::test]
async fn a_rule_that_is_lifted_and_released_whole_leaves_older_receipts_as_they_were() {
    let settings = Settings { replicas: 1, retention_ms: 2000, ..SETTINGS };
    let (cluster, desk) = (Cluster::start_with(settings, |_| {}).await, Desk::new());
    let run = async |command: &str| desk.run(&cluster, command).await.unwrap();
    let filing = |rank, revision, matter| in_matter(matter, Filing { revision, ..Filing::ranked(rank) });
    let session = cluster.load(&[0, 1, 2].map(|rank| filing(rank, 1, "M-7"))).await;
    let cited = cluster.search(json!({"session": session, "receipt": true})).await;
    let shown = async || ids(&open(&cluster, &cited).await);
    // The first leaves the filter, the second is patched and then released alone, and the third is sealed.
    let patch = json!({"op": "patch", "id": name(1), "revision": 1, "set": {"judge": "Hand"}});
    cluster.correct("keyword", vec![patch]).await;
    let moved = cluster.search(json!({"session": cluster.load(&[filing(0, 2, "M-1")]).await})).await;
    cluster.outlive(&commits(&moved)).await;
    let make_rule = async || {
        run("seal --where matter=M-7 --forever --yes").await;
        cluster.get("/v1/seal-rules").await.unwrap()["rules"][0]["id"].as_str().unwrap().to_owned()
    };
    let rule = make_rule().await;
    run(&format!("seals settle {} --public", name(1))).await;
    run(&format!("seals settle {} --sealed", name(2))).await;
    let looks =
        async || cluster.get(&format!("/v1/doubts?rule={rule}&whole=true")).await.unwrap()["lifted"].take();
    assert_eq!(looks().await, Value::Null);
    run(&format!("seals lift {rule}")).await;
    assert_eq!(shown().await, names([]));

    let settlement = json!({"finding": "public", "looks": looks().await});
    cluster.post("/v1/doubts/settle", settlement.clone()).await.unwrap_err().assert(
        400,
        "invalid_request",
        "whole",
    );
    assert_says(
        &run(&format!("seals settle --rule {rule} --public --whole --yes")).await,
        &["Older receipts"],
    );
    assert_eq!(shown().await, names([0, 1]));

    // A late copy of that call does not reach the same rule, made again.
    let again = make_rule().await;
    run(&format!("seals lift {again}")).await;
    cluster.post("/v1/doubts/settle", with(settlement, json!({"whole": true}))).await.unwrap();
    assert_eq!(shown().await, names([]));
}
