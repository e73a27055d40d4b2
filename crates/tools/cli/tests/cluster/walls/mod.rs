//! Keys and tokens with filters, and the record of reads.

mod cursors;
mod drafts;
mod reads;
mod receipts;
mod tokens;
mod twin;
mod upgraded;

use serde_json::{Value, json};
use tidemark_client::{Client, ClientOptions};
use tidemark_wire::map::Settings;

use crate::{analyst::Desk, briefs::case, harness::*};

const NOT_M7: &str = r#"{"$not":{"matter":"M-7"}}"#;

async fn start() -> Cluster {
    Cluster::start_with(Settings { replicas: 1, ..SETTINGS }, |_| {}).await
}

/// Adds a key to the desk's file, and returns its secret.
async fn add_key(cluster: &Cluster, desk: &Desk, options: &str) -> String {
    desk.run(cluster, &format!("key api keys.json {options}")).await.unwrap().trim().into()
}

/// Starts the second gateway again with more options. The first still takes no keys.
async fn restart_with(cluster: &mut Cluster, options: impl IntoIterator<Item = String>) {
    let gateway = cluster.node("gateway-2");
    gateway.kill().await;
    gateway.arguments.extend(options);
    gateway.start().unwrap();
    cluster.gateways[1].client.wait_until_ready(PATIENCE).await.unwrap();
}

fn keys_of(desk: &Desk) -> String {
    format!("--api-keys={}", desk.path().join("keys.json").display())
}

/// The last gateway, as the holder of a key or a token calls it.
fn holder(cluster: &Cluster, secret: &str) -> Gateway {
    let url = cluster.gateways.last().unwrap().url.clone();
    let options = ClientOptions { key: Some(secret.into()), ..ClientOptions::new([&url]) };
    Gateway { client: Client::new(&options).unwrap(), url }
}

fn in_matter(matter: &str, filing: Filing) -> Filing {
    Filing { fields: with(filing.fields, json!({"matter": matter})), ..filing }
}

/// Three filings, of which the second is in the matter M-7.
fn three() -> Vec<Filing> {
    ["M-1", "M-7", "M-2"].into_iter().zip(ranked(0..3)).map(|(matter, it)| in_matter(matter, it)).collect()
}

async fn with_walled_analyst() -> (Cluster, Desk, Gateway) {
    let (mut cluster, desk) = (start().await, Desk::new());
    let secret = add_key(&cluster, &desk, &format!("--name ann --role search --filter {NOT_M7}")).await;
    restart_with(&mut cluster, [keys_of(&desk)]).await;
    let ann = holder(&cluster, &secret);
    (cluster, desk, ann)
}

async fn open(gateway: &Gateway, answer: &Value) -> Value {
    gateway.post("/v1/receipts/open", json!({"receipt": answer["receipt"]})).await.unwrap()
}

#[tokio::test]
async fn a_colleagues_receipt_and_cursor_show_nothing_from_behind_the_wall() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    cluster.load_into(&INDEXES[..2], &[in_matter("M-7", Filing::ranked(3))]).await;
    let session = cluster.load(&three()).await;
    let cited = cluster.search(json!({"session": session, "receipt": true})).await;
    assert_eq!(cited["stages"]["token"]["left_out"], 1);
    let opened = open(&ann, &cited).await;
    assert_eq!((ids(&opened), &opened["withheld"]), (names([0, 2]), &json!([2])));
    assert_eq!(opened["stages"]["token"]["left_out"], Value::Null);

    let own = ann.search(json!({"session": session, "receipt": true})).await;
    let opened = open(&ann, &own).await;
    assert_eq!((&opened["hits"], &opened["stages"]), (&own["hits"], &own["stages"]));

    for sort in [Value::Null, json!({"rank": "asc"})] {
        let first = with(
            json!({"text": "immunity", "limit": 1, "session": session, "timeout_ms": 30_000}),
            json!({"sort": sort}),
        );
        let cursor = cluster.post("/v1/search", first.clone()).await.unwrap()["cursor"].take();
        let next = with(first, json!({"cursor": cursor}));
        assert_eq!(ids(&cluster.post("/v1/search", next.clone()).await.unwrap()), names([1]));
        ann.post("/v1/search", next).await.unwrap_err().assert(400, "invalid_request", "another query");
    }

    let hold = ann.post("/v1/holds", json!({"ttl_seconds": 60})).await.unwrap();
    let listed = ann.get("/v1/holds").await.unwrap();
    assert_eq!((&listed["holds"][0]["id"], listed["holds"][0].get("bytes")), (&hold["id"], None));
}

#[tokio::test]
async fn a_wall_hides_other_spellings_of_what_it_excludes() {
    let (mut cluster, desk) = (start().await, Desk::new());
    let mut walled = Vec::new();
    for (number, filter) in [
        NOT_M7,
        r#"{"$not":{"$any":[{"matter":"M-7"},{"matter":"M-8"}]}}"#,
        r#"{"$any":[{"$not":{"matter":"M-7"}},{"rank":99}]}"#,
        r#"{"$not":{"$not":{"matter":["M-1","M-70"]}}}"#,
    ]
    .into_iter()
    .enumerate()
    {
        let secret =
            add_key(&cluster, &desk, &format!("--name {number} --role search --filter {filter}")).await;
        walled.push(holder(&cluster, &secret));
    }
    restart_with(&mut cluster, [keys_of(&desk)]).await;
    let matters = ["M-1", "m-7", "M\u{2013}7", "M-1; M-7", "M-70"];
    let filings =
        Vec::from_iter(matters.into_iter().zip(ranked(0..5)).map(|(it, filing)| in_matter(it, filing)));
    let request = json!({"session": cluster.load(&filings).await, "receipt": true});
    let cited = cluster.search(request.clone()).await;
    for caller in &walled {
        assert_eq!(ids(&caller.search(request.clone()).await), names([0, 4]));
        assert_eq!(ids(&open(caller, &cited).await), names([0, 4]));
    }
}

#[tokio::test]
async fn a_receipt_of_a_search_that_began_from_a_walled_filing_does_not_tell_of_it() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let filings = [
        in_matter("M-7", case("secret", "Doe v. Roe", &["512 U.S. 100"], "A frisk is a search.")),
        case("known", "Stahl v. Ohio", &["392 U.S. 1"], "A frisk is a seizure."),
        case("later", "Lee v. Moe", &[], "A frisk: see 512 U.S. 100 and 392 U.S. 1."),
    ];
    let base = json!({"session": cluster.load(&filings).await, "receipt": true, "timeout_ms": 30_000});
    for relation in ["like", "cites"] {
        let cite =
            async |id| cluster.post("/v1/search", with(base.clone(), json!({relation: id}))).await.unwrap();
        let opened = open(&ann, &cite("secret").await).await;
        assert_eq!((ids(&opened), &opened["request"][relation]), (names([]), &json!("withheld")));
        let opened = open(&ann, &cite("known").await).await;
        assert_eq!((ids(&opened), &opened["request"][relation]), (vec!["later".into()], &json!("known")));
    }
    let mut freed = case("freed", "Poe v. Coe", &["513 U.S. 1"], "A frisk is no arrest.");
    let session = cluster.load(&[in_matter("M-7", freed.clone())]).await;
    let like = with(base.clone(), json!({"like": "freed", "session": session}));
    let cited = cluster.post("/v1/search", like).await.unwrap();
    (freed.revision, freed.text) = (2, "Redacted.".into());
    let session = cluster.load(&[freed]).await;
    ann.get(&format!("/v1/documents/freed?session={}", session.as_str().unwrap())).await.unwrap();
    assert!(ids(&cited).contains(&"known".into()) && ids(&open(&ann, &cited).await).is_empty());

    let draft = json!({"text": "See 512 U.S. 100; 392 U.S. 1."});
    let opened = open(&ann, &cluster.post("/v1/check", with(base, draft)).await.unwrap()).await;
    assert_eq!((ids(&opened), &opened["withheld"]), (vec!["known".into()], &json!([1])));
    assert!(!opened.to_string().contains("Doe"), "{opened}");
}

#[tokio::test]
async fn vectors_that_come_before_their_text_show_by_no_route() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let before = cluster.load(&three()).await;
    let moved = in_matter("M-7", Filing { revision: 2, ..Filing::ranked(0) });
    let mut session = before.clone();
    for index in &INDEXES[1..] {
        let body = json!({"ops": [moved.put(index)], "session": session});
        session = cluster.try_write(index, body).await.unwrap()["session"].take();
    }
    let request = json!({"session": session, "receipt": true});
    let (cited, own) = (cluster.search(request.clone()).await, ann.search(request).await);
    assert_eq!((ids(&cited), ids(&own)), (names(0..3), names([2])));
    assert_eq!([&own["stages"]["dense"]["left_out"], &own["stages"]["token"]["left_out"]], [1, 1]);
    assert_eq!(ids(&open(&ann, &cited).await), names([2]));
    let mut read = ann.read("dense", json!({"ids": names([0, 9]), "session": session})).await;
    read["documents"][0]["id"] = json!(name(9));
    assert_eq!(read["documents"][0], read["documents"][1]);
    let path = format!("/v1/documents/{}?session={}", name(0), session.as_str().unwrap());
    assert_eq!(ann.get(&path).await.unwrap_err().status, 404);
}

/// Long token rows are scored in a round of their own, after the candidates are chosen.
#[tokio::test]
async fn long_token_vectors_that_will_not_do_take_no_candidates_place() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let put =
        |rank, value: f32| with(Filing::ranked(rank).put("token"), json!({"tokens": vec![[value; 4]; 4000]}));
    let mut session = cluster.load_into(&INDEXES[..2], &ranked(0..40)).await;
    let mut write = async |ops: Vec<Value>, stamp: Value| {
        let body = json!({"ops": ops, "session": session, "stamp": stamp});
        let answer = cluster.try_write("token", body).await.unwrap();
        session = answer["session"].clone();
        answer
    };
    let loaded = write((0..40).map(|rank| put(rank, rank.min(1) as f32)).collect(), Value::Null).await;
    let before = cluster.search(json!({"session": loaded["session"], "limit": 2})).await;
    assert_eq!(before["stages"]["token"]["left_out"], 1, "the first is blank");

    let corrected = write(vec![put(1, 0.5)], commits(&before)["token"].take()).await;
    let at = with(commits(&before), json!({"token": corrected["commit"]}));
    let found = ann.search(json!({"at": at, "limit": 40})).await;
    assert_eq!((ids(&found).len(), &found["stages"]["token"]["left_out"]), (38, &json!(2)));
}

#[tokio::test]
async fn a_refusal_names_a_missing_filing_only_if_the_caller_may_see_it() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let filings = three();
    let refusal = async |gateway: &Gateway| {
        let refused = async || {
            let error = gateway.try_search(json!({"max_staleness_ms": 3000})).await.err()?.error;
            Some(error["message"].as_str()?.to_owned()).filter(|message| message.contains("Deliver it"))
        };
        eventually("a missing filing stops the search", refused).await
    };
    cluster.load_into(&INDEXES[..2], &filings[1..2]).await;
    assert!(refusal(&cluster).await.contains(&name(1)));
    assert!(refusal(&ann).await.contains("it lacks a document, which"));

    cluster.load_into(&INDEXES[..2], &filings[..1]).await;
    cluster.write("keyword", deletes([1], 1)).await;
    assert!(refusal(&ann).await.contains(&name(0)));
}

#[tokio::test]
async fn a_changed_filter_binds_the_next_request_at_any_commit() {
    let (cluster, desk, ann) = with_walled_analyst().await;
    let first = ann.search(json!({"session": cluster.load(&three()).await, "receipt": true})).await;
    assert_eq!(ids(&first), names([0, 2]));
    ann.post("/v1/holds", json!({"ttl_seconds": 600, "at": commits(&first)})).await.unwrap();

    desk.run(&cluster, "key revoke keys.json --name ann").await.unwrap();
    let secret =
        add_key(&cluster, &desk, r#"--name ann --role search --filter {"matter":["M-1","M-7"]}"#).await;
    let moved = holder(&cluster, &secret);
    eventually("the new key works", async || moved.get("/v1/me").await.ok()).await;
    ann.get("/v1/me").await.unwrap_err().assert(401, "unauthenticated", "revoked");
    assert_eq!(ids(&moved.search(json!({"at": commits(&first)})).await), names([0, 1]));
    assert_eq!(ids(&open(&moved, &first).await), names([0]));

    let refusal =
        desk.run(&cluster, "key api keys.json --name bob --role search,write:dense --filter {}").await;
    assert!(refusal.unwrap_err().contains("its only role must be search"));
}
