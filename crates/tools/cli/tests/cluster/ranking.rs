//! The legal ranking, and the roles of fields.

use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::process::Command;

use crate::harness::*;

const PADDING: &str = "The rest is about costs. ";

fn filing(id: &str, text: &str, fields: Value) -> Filing {
    Filing { id: id.into(), text: text.into(), fields, ..Filing::ranked(0) }
}

/// Roe's own text has none of its citations, and `words` has the best BM25 for its subject.
fn filings() -> Vec<Filing> {
    let roe =
        json!({"title": "Roe v. Wade", "citation": ["410 U.S. 113", "93 S. Ct. 705"], "court": "scotus"});
    let mut all = vec![
        filing("roe", &format!("Privacy covers abortion. {}", PADDING.repeat(80)), roe),
        filing("official", &format!("See 410 U.S. 113. {}", PADDING.repeat(60)), json!({"court": "ca1"})),
        filing("unofficial", &format!("See 93 S.Ct. 705. {}", PADDING.repeat(60)), json!({"court": "ca1"})),
        filing("words", &"abortion privacy ".repeat(3), json!({"court": "ca1"})),
    ];
    let other = |page| format!("See 410 U.S. {page}. {}", PADDING.repeat(9));
    all.extend((0..20).map(|page| filing(&format!("other-{page}"), &other(page), json!({}))));
    all
}

async fn legal(cluster: &Gateway, text: &str, extra: Value) -> Value {
    let request = with(json!({"text": text, "ranking": "legal", "timeout_ms": 30_000}), extra);
    cluster.post("/v1/search", request).await.unwrap()
}

/// Each hit's id, and its reason if it has one.
fn listed(answer: &Value) -> Vec<String> {
    let hits = answer["hits"].as_array().unwrap();
    assert!(hits.is_sorted_by(|a, b| a["score"].as_f64() >= b["score"].as_f64()), "{answer}");
    let describe = |hit: &Value| [&hit["id"], &hit["reason"]].map(|it| it.as_str().unwrap_or("")).join(" ");
    hits.iter().map(|hit| describe(hit).trim_end().to_owned()).collect()
}

#[tokio::test]
async fn the_cited_case_comes_first_and_then_the_filings_that_cite_it_in_any_form() {
    let cluster = Cluster::start().await;
    let now = json!({"session": cluster.load(&filings()).await});
    let found = async |text, extra| listed(&legal(&cluster, text, with(now.clone(), extra)).await);
    assert_eq!(
        found("93 S. Ct. 705", json!({})).await,
        ["roe cited_case", "unofficial has_citation", "official has_parallel_citation"]
    );
    let all = ["roe cited_case", "official has_citation", "unofficial has_parallel_citation", "words"];
    assert_eq!(found("Roe v. Wade, 410 U.S. 113, 153 (1973)", json!({})).await, all[..3]);
    assert_eq!(found("Roe v. Wade,410 U.S. 113, 153-54", json!({})).await[..3], all[..3]);
    let mixed = "abortion privacy 410 U.S. 113";
    assert_eq!(found(mixed, json!({})).await, all);
    // The stages' one candidate has no citation.
    assert_eq!(found(mixed, json!({"candidates": 1})).await, [all[0], all[1], all[3]]);
    let vectors = json!({"vector": [1, 0, 0, 0], "tokens": [[1, 0, 0, 0]]});
    assert_eq!(found(mixed, vectors).await[..3], all[..3]);

    let plain = legal(&cluster, mixed, with(now.clone(), json!({"ranking": "stages"}))).await;
    assert_eq!(listed(&plain)[0], "words");
    let ranked = legal(&cluster, mixed, now.clone()).await;
    let scores = |answer: &Value, id: &str| {
        let hit = answer["hits"].as_array().unwrap().iter().find(|hit| hit["id"] == id);
        hit.map_or(Value::Null, |hit| hit["scores"]["keyword"].clone())
    };
    for id in ["roe", "official", "unofficial", "words"] {
        assert_eq!(scores(&ranked, id), scores(&plain, id), "{id}");
    }

    // A filter and an operator bind the case too. Without the case, nothing links its two citations.
    assert_eq!(found("410 U.S. 113", json!({"filter": {"court": "ca1"}})).await, [all[1]]);
    assert_eq!(found("410 U.S. 113 NOT abortion", json!({})).await, [all[1]]);
    assert_eq!(found("410 U.S. 113 AND abortion", json!({})).await, [all[0]]);
    assert_eq!(found("\"410 U.S. 113\"", json!({})).await, [all[0], "official"]);

    let counting = json!({"total": true, "facets": ["court"], "sort": {"court": "desc"}});
    let counted = legal(&cluster, "410 U.S. 113", with(now.clone(), counting)).await;
    assert_eq!(
        (&counted["total"], &counted["facets"]["court"]),
        (&json!(3), &json!({"ca1": 2, "scotus": 1}))
    );
    assert_eq!((ids(&counted).len(), &*ids(&counted)[0]), (3, "roe"));

    let mut search = Command::new(PROGRAM);
    search.args([
        "search",
        "93 S. Ct. 705",
        "--url",
        &cluster.url,
        "--session",
        now["session"].as_str().unwrap(),
    ]);
    let printed = outcome(&mut search).await.unwrap();
    assert!(printed.lines().nth(1).unwrap().contains("Roe v. Wade | [the cited case]"), "{printed}");
}

#[tokio::test]
async fn only_an_eligible_case_is_shown_or_lends_its_citations() {
    let cluster = Cluster::start_with(Settings { retention_ms: 600_000, ..SETTINGS }, |_| {}).await;
    let all = filings();
    cluster.load(&all[1..]).await;
    cluster.load_into(&["keyword", "dense"], &all[..1]).await;
    // An empty load's session covers what all three indexes have saved.
    let early = cluster.load(&[]).await;
    let lagging = legal(&cluster, "410 U.S. 113", json!({"session": early, "total": true})).await;
    assert_eq!(listed(&lagging), ["official has_citation"]);
    assert_eq!((&lagging["stages"]["token"]["left_out"], &lagging["total"]), (&json!(1), &json!(1)));

    let session = cluster.load(&all).await;
    let text = "abortion privacy 410 U.S. 113";
    let whole = legal(&cluster, text, json!({"session": session, "receipt": true})).await;
    let at = commits(&whole);
    let first = legal(&cluster, text, json!({"at": at, "limit": 1})).await;
    let unranked = cluster.post("/v1/search", json!({"text": text, "cursor": first["cursor"]})).await;
    unranked.unwrap_err().assert(400, "invalid_request", "another query");

    cluster.write("dense", json!([{"op": "delete", "id": "roe", "revision": all[0].revision}])).await;
    let rest = legal(&cluster, text, json!({"cursor": first["cursor"]})).await;
    let kept = json!(whole["hits"].as_array().unwrap()[1..]);
    assert_eq!(rest["hits"], kept);
    let opened = cluster.post("/v1/receipts/open", json!({"receipt": whole["receipt"]})).await.unwrap();
    assert_eq!(opened["hits"], kept);
    let again = legal(&cluster, text, json!({"at": at, "total": true})).await;
    assert_eq!(listed(&again), ["official has_citation", "words"]);
    assert_eq!(again["total"], 2);
}

#[tokio::test]
async fn a_change_of_roles_binds_old_filings_and_spares_earlier_commits() {
    let mut cluster = Cluster::start().await;
    let session = cluster.load(&[filing("roe", "Privacy.", json!({"cite": "410 U.S. 113"}))]).await;
    let hold = cluster.post("/v1/holds", json!({"ttl_seconds": 3600, "label": "", "session": session}));
    let held = json!({"at": hold.await.unwrap()["at"]});
    let refused = cluster.post("/v1/fields", json!({"searchable": ["case name"]})).await;
    refused.unwrap_err().assert(400, "invalid_request", "cannot be written in a query");
    let mut change = Command::new(PROGRAM);
    outcome(change.args(["fields", "--citation-field", "cite", "--url", &cluster.url])).await.unwrap();
    let now = json!({"session": cluster.load(&[Filing::ranked(1)]).await});

    cluster.kill_all().await;
    cluster.start_stopped().await;
    assert_eq!(
        cluster.get("/v1/fields").await.unwrap(),
        json!({"searchable": ["title", "citation", "judges"], "title": "title", "citation": "cite", "date": "filed"})
    );
    assert_eq!(listed(&legal(&cluster, "410 U.S. 113", now).await), ["roe cited_case"]);
    assert_eq!(listed(&legal(&cluster, "410 U.S. 113", held).await), [""; 0]);
}

fn titled(id: &str, title: &str, filed: &str, text: &str) -> Filing {
    filing(id, text, json!({"title": title, "filed": filed, "judges": ["Warren", format!("Judge {id}")]}))
}

fn namesakes() -> Vec<Filing> {
    let opinion = format!("Miranda confessed in Arizona. {}", PADDING.repeat(200));
    let mut all = vec![
        titled("opinion", "Miranda v. Arizona", "1966-06-13", &opinion),
        titled("order", "Miranda v. Arizona", "1969-10-13", "Certiorari denied."),
        titled("reversed", "Arizona v. Miranda", "1970-01-01", &opinion),
        titled("other", "Miranda v. Texas", "1980-01-01", &opinion),
    ];
    let later =
        |n| titled(&format!("later-{n}"), "State v. Doe", "2000-01-01", "We follow Miranda v. Arizona.");
    all.extend((0..12).map(later));
    all
}

#[tokio::test]
async fn the_named_case_comes_first_and_a_namesake_is_not_called_that() {
    let cluster = Cluster::start().await;
    let now = json!({"session": cluster.load(&namesakes()).await});
    let found = async |text, extra| listed(&legal(&cluster, text, with(now.clone(), extra)).await);
    for text in ["Miranda v. Arizona", "miranda vs arizona", "what did Miranda v. Arizona hold about costs"] {
        let hits = found(text, json!({})).await;
        assert_eq!(hits[..2], ["opinion named_case", "order named_case"], "{text}");
        assert!(!hits[2].contains(' '), "{text}: {hits:?}");
    }
    let recent = json!({"filter": {"filed": {"gte": "1970-01-01"}}});
    assert_eq!(found("Miranda v. Arizona", recent).await[0], "other similar_name");
    assert_eq!(found("costs NOT Miranda v. Texas", json!({})).await.concat().find(' '), None);
    // Only a filing's text can show that it is the case with this citation.
    assert_eq!(found("Miranda v. Arizona, 384 U.S. 436", json!({})).await.concat().find(' '), None);
    let counted = legal(&cluster, "Miranda v. Arizona", with(now.clone(), json!({"total": true}))).await;
    // The two with that title and the twelve that name it, but neither namesake.
    assert_eq!(counted["total"], 14);
}

#[tokio::test]
async fn a_title_that_equals_the_query_comes_before_longer_and_newer_namesakes() {
    let cluster = Cluster::start().await;
    let opinion = format!("Green sued the United States. {}", PADDING.repeat(200));
    let namesake =
        |n| titled(&format!("central-{n}"), "Central Green Co. v. United States", "2001-02-21", &opinion);
    let mut all = Vec::from_iter((0..80).map(namesake));
    all.push(titled("green", "Green v. United States", "1927-01-03", "Affirmed."));
    let now = json!({"session": cluster.load(&all).await});
    for text in ["Green v. United States", "green vs united states (1927)", "Green v. U.S."] {
        let hits = listed(&legal(&cluster, text, now.clone()).await);
        assert!(hits[0] == "green named_case" && hits[1].ends_with(" similar_name"), "{text}: {hits:?}");
    }
}

#[tokio::test]
async fn a_passage_and_the_votes_of_eligible_filings_reorder_prose_in_any_partitioning() {
    let text = "warnings before custodial questioning";
    let spread = text.replace(' ', &format!(". {}", PADDING.repeat(20)));
    let mut all = vec![
        filing("scattered", &spread, json!({})),
        filing("together", &format!("{text}. {}", PADDING.repeat(70)), json!({})),
        filing("cited", &format!("{spread}. {}", PADDING.repeat(20)), json!({"citation": "384 U.S. 436"})),
    ];
    let voter = |n| {
        filing(&format!("voter-{n}"), &format!("{text}. 384 U. S. 436. {}", PADDING.repeat(75)), json!({}))
    };
    all.extend((0..4).map(voter));
    let mut answers = Vec::new();
    for partitions in [1, 3] {
        let settings = Settings { partitions, replicas: 1, retention_ms: 600_000, ..SETTINGS };
        let cluster = Cluster::start_with(settings, |_| {}).await;
        let session = cluster.load(&all).await;
        let stages = legal(&cluster, text, json!({"session": session, "ranking": "stages"})).await;
        assert_eq!(ids(&stages)[0], "scattered");
        let at = commits(&stages);
        let whole = legal(&cluster, text, json!({"at": at})).await;
        assert_eq!([&ids(&whole)[..2], &ids(&whole)[6..]].concat(), ["cited", "together", "scattered"]);

        let first = legal(&cluster, text, json!({"at": at, "limit": 1})).await;
        let sealed = (0..4).map(|n| json!({"op": "delete", "id": format!("voter-{n}"), "revision": 1}));
        cluster.write("token", Vec::from_iter(sealed)).await;
        let rest = legal(&cluster, text, json!({"cursor": first["cursor"]})).await;
        assert_eq!(rest["hits"], json!([whole["hits"][1], whole["hits"][6]]));
        assert_eq!(ids(&legal(&cluster, text, json!({"at": at})).await), ["together", "scattered", "cited"]);
        answers.push(whole["hits"].clone());
    }
    assert_eq!(answers[0], answers[1]);
}

#[tokio::test]
async fn prose_ranks_alike_whether_or_not_its_fields_are_small_enough_to_come_with_the_candidates() {
    let text = "warnings before custodial questioning";
    let mut answers = Vec::new();
    for notes in [String::new(), "x".repeat(4000)] {
        let citing = |n: usize| {
            let filed = format!("{}-01-01", 2000 - n);
            let fields = json!({"citation": format!("384 U.S. {n}"), "filed": filed, "notes": notes});
            filing(
                &format!("case-{n}"),
                &format!("{text}. 384 U. S. {}. {}", n + 35, PADDING.repeat(n)),
                fields,
            )
        };
        let cluster = Cluster::start_with(Settings { partitions: 1, replicas: 1, ..SETTINGS }, |_| {}).await;
        let session = cluster.load(&Vec::from_iter((1..60).map(citing))).await;
        for snippets in [false, true] {
            let answer =
                legal(&cluster, text, json!({"session": session, "limit": 100, "snippets": snippets})).await;
            let hits = answer["hits"].as_array().unwrap();
            assert!(hits.iter().all(|hit| hit["snippet"].is_null() != snippets));
            let place = |id| ids(&answer).iter().position(|it| *it == id).unwrap();
            assert!(place("case-36") < place("case-35"), "the first has a vote");
            answers.push(Vec::from_iter(hits.iter().map(|hit| json!([hit["id"], hit["score"]]))));
        }
    }
    answers.iter().for_each(|answer| assert_eq!(*answer, answers[0]));
}

#[tokio::test]
async fn a_field_in_the_text_binds_every_stage_and_count() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&namesakes()).await;
    let search = async |text: &str, extra| {
        let request = json!({"text": text, "session": session, "total": true, "timeout_ms": 30_000});
        cluster.post("/v1/search", with(request, extra)).await
    };
    let vector = json!({"vector": [1, 0, 0, 0]});
    for (text, expected) in [
        ("title:(miranda AND arizona)", &["opinion", "order", "reversed"][..]),
        ("TI(Miranda v. Arizona)", &["opinion", "order"]),
        ("title:\"v. miranda\"", &["reversed"]),
        ("confessed & title:(mira! NOT arizona) & ju(warren)", &["other"]),
        ("judges:order certiorari follow", &["order"]),
        ("title:miranda follow", &[]),
    ] {
        for extra in [json!({}), vector.clone(), json!({"ranking": "legal"})] {
            let answer = search(text, extra.clone()).await.unwrap();
            let mut found = ids(&answer);
            found.sort();
            assert_eq!(
                (found, &answer["total"]),
                (Vec::from_iter(expected.iter().map(|&id| id.to_owned())), &json!(expected.len())),
                "{text} {extra}"
            );
            let again = search(answer["understood"].as_str().unwrap(), extra).await.unwrap();
            assert_eq!(again["hits"], answer["hits"], "{text}");
        }
    }

    let first = search("title:miranda", json!({"limit": 1})).await.unwrap();
    let next = json!({"cursor": first["cursor"], "receipt": true});
    search("title:arizona", next.clone()).await.unwrap_err().assert(400, "invalid_request", "another query");
    let rest = search("title:miranda", next).await.unwrap();
    assert_eq!(ids(&rest).len(), 3);
    // Such a cursor has the key of the hit before the page, which may be sealed later.
    let opened = cluster.post("/v1/receipts/open", json!({"receipt": rest["receipt"]})).await.unwrap();
    assert_eq!(opened["request"]["cursor"], "withheld");

    search("filed:1966", json!({})).await.unwrap_err().assert(400, "invalid_request", "not searchable");
    cluster.post("/v1/fields", json!({"searchable": ["filed"]})).await.unwrap();
    let session = cluster.load(&[Filing::ranked(1)]).await;
    assert_eq!(ids(&search("filed:1966", json!({"session": session})).await.unwrap()), ["opinion"]);
}

#[tokio::test]
async fn a_search_of_a_field_that_no_filing_has_says_so() {
    let cluster = Cluster::start().await;
    let now = json!({"session": cluster.load(&filings()).await});
    for text in ["ju(scalia)", "ju(scalia) privacy"] {
        let warnings = &legal(&cluster, text, now.clone()).await["warnings"];
        assert_eq!([&warnings[0]["code"], &warnings[0]["field"]], ["unknown_field", "judges"], "{text}");
    }
    let answer = legal(&cluster, "ti(miranda)", now).await;
    assert_eq!((&answer["hits"], answer.get("warnings")), (&json!([]), None));
}
