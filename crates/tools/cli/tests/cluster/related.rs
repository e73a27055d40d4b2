//! Searches with `cites` and `like`.

use serde_json::{Value, json};

use crate::{
    analyst::{Desk, assert_says},
    briefs::case,
    harness::*,
};

fn citing(id: &str, filed: &str, text: &str) -> Filing {
    let mut filing = case(id, id, &[], text);
    filing.fields["filed"] = filed.into();
    filing
}

fn harlow(citations: &[&str]) -> Filing {
    case("harlow", "Harlow v. Venn", citations, "512 U.S. 100 (1994). Officers are immune.")
}

async fn search(cluster: &Gateway, request: Value) -> Result<Value, Refused> {
    cluster.post("/v1/search", with(json!({"timeout_ms": 60_000}), request)).await
}

fn sorted(answer: &Value) -> Vec<String> {
    let mut all = ids(answer);
    all.sort();
    all
}

#[tokio::test]
async fn cites_lists_the_other_filings_that_have_any_of_a_cases_citations() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let long = "That was the record below. An officer who acts in good faith is not liable for a search that a court \
        later holds to have been made without cause. Harlow v. Venn, 512 U. S. 100, 101 (1994). We affirm.";
    let filings = [
        harlow(&["512 U.S. 100", "114 S. Ct. 2000"]),
        case("order", "Doe v. Roe", &["512 U.S. 100"], "512 U.S. 100. Certiorari denied."),
        citing("a", "2001-01-01", long),
        citing("b", "2003-01-01", "We overrule Harlow, 114 S.Ct. 2000, and Stahl, 392 U.S. 1."),
        citing("c", "2002-01-01", "See 512 U.S. 1001, and 100 U.S. 512. We overrule neither."),
        case("stahl", "Stahl v. Ohio", &["392 U.S. 1"], "A frisk."),
    ];
    let base = json!({"cites": "harlow", "session": cluster.load(&filings).await});
    let cites = async |extra| search(&cluster, with(base.clone(), extra)).await.unwrap();
    assert_eq!(sorted(&cites(json!({})).await), ["a", "b"]);
    let newest =
        cites(json!({"sort": {"filed": "desc"}, "total": true, "passages": 1, "ranking": "legal"})).await;
    assert_eq!(
        (ids(&newest), &newest["total"], newest.get("warnings")),
        (vec!["b".into(), "a".into()], &json!(2), None)
    );
    let passage = newest["hits"][1]["passages"][0]["text"].as_str().unwrap();
    assert!(passage.starts_with("An officer who") && passage.contains("512 U. S. 100"), "{passage}");
    for (extra, expected) in [
        (json!({"text": "overrule unheard"}), &["b"][..]),
        (json!({"text": "overrul! /s Harlow", "total": true}), &["b"]),
        (json!({"text": "Stahl v. Ohio, 392 U.S. 1", "ranking": "legal", "total": true}), &["b"]),
        (json!({"text": "§"}), &[]),
        (json!({"vector": [1, 0, 0, 0]}), &["a", "b"]),
        (json!({"filter": {"filed": {"lt": "2002"}}}), &["a"]),
    ] {
        assert_eq!(sorted(&cites(extra.clone()).await), expected, "{extra}");
    }
    let first = cites(json!({"limit": 1})).await;
    let next = |id| search(&cluster, json!({"cites": id, "limit": 1, "cursor": first["cursor"]}));
    assert_ne!(ids(&next("harlow").await.unwrap()), ids(&first));
    next("stahl").await.unwrap_err().assert(400, "invalid_request", "another query");
    let none = cites(json!({"cites": "a", "total": true})).await;
    assert_eq!((&none["total"], &none["warnings"][0]["code"]), (&json!(0), &json!("unknown_citation")));
    assert_says(
        &desk.run(&cluster, "search --cites harlow --total").await.unwrap(),
        &["An officer who", "Total: 2"],
    );

    let session = cluster
        .load(&[citing("d", "2004-01-01", "See 512 U.S. 100."), citing("e", "1999", "See 129 L. Ed. 2d 9.")])
        .await;
    let news = cites(json!({"since": newest["session"], "session": session})).await;
    assert_eq!(ids(&news), ["d"]);
    let session =
        cluster.load(&[Filing { revision: 2, ..harlow(&["512 U.S. 100", "129 L. Ed. 2d 9"]) }]).await;
    let renewed = cites(json!({"since": news["session"], "session": session, "receipt": true})).await;
    assert_eq!(
        (sorted(&renewed), &renewed["warnings"][0]["code"]),
        (["a", "d", "e"].map(String::from).into(), &json!("unknown_since"))
    );

    cluster.write("token", json!([{"op": "delete", "id": "a", "revision": 1}])).await;
    assert_eq!(cites(json!({"total": true})).await["total"], 2);
    let opened = cluster.post("/v1/receipts/open", json!({"receipt": renewed["receipt"]})).await.unwrap();
    assert_eq!(sorted(&opened), ["d", "e"]);
}

#[tokio::test]
async fn like_goes_by_a_filings_words_and_vectors_and_leaves_it_out() {
    let cluster = Cluster::start().await;
    let filing = |id: &str, text: &str, vector| Filing { vector, ..case(id, id, &[], text) };
    let mut filings = vec![
        filing("seed", "The tenant withheld rent from the landlord. The tenant won.", [0.0, 1.0, 0.0, 0.0]),
        filing("words", "The landlord sued the tenant for rent.", [0.0, 0.0, 1.0, 0.0]),
        filing("meaning", "Lessees may keep payments.", [0.0, 0.9, 0.1, 0.0]),
        filing("blank", "Rent is owed by a tenant.", [0.0; 4]),
    ];
    filings.extend((0..30).map(|it| filing(&name(it), "The officer won.", [1.0, 0.0, 0.0, 0.0])));
    let base = json!({"like": "seed", "session": cluster.load(&filings).await});
    let like = async |extra| search(&cluster, with(base.clone(), extra)).await;
    assert_eq!(ids(&like(json!({"limit": 1})).await.unwrap()), ["meaning"]);
    let by_words =
        like(json!({"keyword_only": true, "limit": 2, "candidates": 2, "snippets": true})).await.unwrap();
    assert_eq!((ids(&by_words), &by_words["cut_at"]), (vec!["words".into(), "blank".into()], &json!(2)));
    assert!(!by_words["hits"][0]["snippet"]["highlights"].as_array().unwrap().is_empty());
    assert_eq!(sorted(&like(json!({"like": "blank"})).await.unwrap()), ["seed", "words"]);
    assert_eq!(ids(&like(json!({"filter": {"docket": ["words", "seed"]}})).await.unwrap()), ["words"]);

    // A search with token vectors leaves out the filing that has none.
    let (whole, first) =
        (like(json!({"limit": 100})).await.unwrap(), like(json!({"limit": 3})).await.unwrap());
    let rest = like(json!({"limit": 100, "cursor": first["cursor"], "session": null})).await.unwrap();
    assert_eq!((ids(&whole).len(), [ids(&first), ids(&rest)].concat()), (32, ids(&whole)));
    like(json!({"text": "rent"})).await.unwrap_err().assert(400, "invalid_request", "`like`");
    like(json!({"total": true})).await.unwrap_err().assert(400, "invalid_request", "`total`");
}

#[tokio::test]
async fn an_unknown_a_sealed_and_a_withheld_filing_get_the_same_refusal() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    desk.run(&cluster, "seal --where docket=withheld --forever").await.unwrap();
    let filings =
        ["sealed", "withheld", "open"].map(|id| case(id, id, &["512 U.S. 100"], "Officers are immune."));
    let session = cluster.load(&filings).await;
    let at = commits(&search(&cluster, json!({"cites": "sealed", "session": session})).await.unwrap());
    cluster.write("dense", json!([{"op": "delete", "id": "sealed", "revision": 1}])).await;
    for key in ["cites", "like"] {
        let refused = async |id| search(&cluster, json!({key: id, "at": at})).await.unwrap_err();
        let unknown = refused("unknown").await;
        unknown.assert(404, "not_found", key);
        assert_eq!(
            [refused("sealed").await.error, refused("withheld").await.error],
            [unknown.error.clone(), unknown.error]
        );
    }
    assert_eq!(ids(&search(&cluster, json!({"like": "open", "at": at})).await.unwrap()), [""; 0]);
}

#[tokio::test]
async fn a_case_with_a_long_caption_is_known_by_its_name() {
    let cluster = Cluster::start().await;
    let others = String::from_iter((0..300).map(|number| format!(", Jane Roe {number}")));
    let title = format!("John Harlow{others} v. Peter Venn");
    let session = cluster.load(&[case("long", &title, &["512 U.S. 100"], "We affirm.")]).await;
    let text = "Harlow v. Venn, 512 U.S. 100 (1994). Smith v. Venn, 512 U.S. 100 (1994).";
    let answer = crate::briefs::check(&cluster, json!({"text": text, "session": session})).await;
    assert_eq!(crate::briefs::each(&answer, "/status"), json!(["found", "name_differs"]));
}

#[tokio::test]
#[should_panic(expected = "the companion case gets a warning")]
async fn a_companion_case_is_known_by_its_name() {
    let cluster = Cluster::start().await;
    let text = "BROWN v. BOARD OF EDUCATION\n\nTogether with No. 2, Briggs v. Elliott, on appeal from South Carolina.";
    let session =
        cluster.load(&[case("brown", "Brown v. Board of Education", &["347 U.S. 483"], text)]).await;
    let warnings = async |name: &str| {
        let body = json!({"text": format!("{name}, 347 U.S. 483"), "ranking": "legal", "session": session});
        search(&cluster, body).await.unwrap()["warnings"].to_string()
    };
    assert!(warnings("Smith v. Jones").await.contains("name_differs"));
    assert!(
        !warnings("Briggs v. Elliott").await.contains("name_differs"),
        "the companion case gets a warning"
    );
}
