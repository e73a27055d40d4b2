//! A cluster that records its models. These are tiny ones with random weights, which need no download.

use serde_json::json;
use tidemark_encoder::{Encoder, Library};
use tidemark_wire::map::Settings;

use crate::{
    analyst::{Desk, assert_says},
    harness::*,
};

pub async fn start() -> (Cluster, Encoder, Desk) {
    let folder = |name| format!("{}/../encoder/tests/models/{name}", env!("CARGO_MANIFEST_DIR"));
    let encoder = Library::default().choose(&folder("sentence"), &folder("colbert")).unwrap();
    let settings = Settings { dense_dims: 36, token_dims: 20, models: Some(encoder.models()), ..SETTINGS };
    (Cluster::start_with(settings, |_| {}).await, encoder, Desk::new())
}

#[tokio::test]
async fn text_goes_through_all_three_stages_the_same_on_every_gateway() {
    let (cluster, encoder, desk) = start().await;
    let texts = ["qualified immunity of officers", "water rights", "search warrant", "immunity tax"];
    desk.write("f.jsonl", texts.map(|text| json!({"id": text, "text": text})));
    let report = desk.json(&cluster, "import f.jsonl").await;
    assert_eq!(report["written"], json!({"keyword": 4, "dense": 4, "token": 4}));
    let search = async |gateway: usize, body| {
        cluster.gateways[gateway].post("/v1/search", with(body, json!({"timeout_ms": 30_000}))).await.unwrap()
    };
    let first = search(0, json!({"text": "immunity", "session": report["session"]})).await;
    let at = commits(&first);
    assert_eq!(ids(&first).len(), 4, "the dense stage finds filings without the word");
    assert_eq!(search(1, json!({"text": "immunity", "at": at})).await["hits"], first["hits"]);
    let cursor = search(0, json!({"text": "immunity", "at": at, "limit": 1})).await["cursor"].take();
    assert_eq!(ids(&search(1, json!({"text": "immunity", "cursor": cursor})).await), ids(&first)[1..]);

    let by_words = search(1, json!({"text": "immunity", "at": at, "keyword_only": true})).await;
    assert_eq!((ids(&by_words).len(), &by_words["hits"][0]["scores"]["token"]), (2, &json!(null)));
    assert_eq!(ids(&search(0, json!({"text": "?", "at": at})).await), [""; 0]);

    // Operators bind every hit, and the models see only the words that are sought.
    let query = json!({"text": "\"immunity\" AND NOT tax", "at": at});
    let (encoded, models) = (encoder.query("immunity").unwrap(), encoder.models());
    let own = json!({"vector": encoded.vector, "tokens": encoded.tokens.chunks(20).collect::<Vec<_>>(),
                     "models": {"dense": models.dense.name, "token": models.token.fingerprint}});
    let bound = search(0, query.clone()).await;
    assert_eq!(ids(&bound), texts[..1]);
    assert_eq!(search(0, with(query, own)).await["hits"], bound["hits"]);
}

#[tokio::test]
async fn vectors_of_other_or_unnamed_models_are_refused() {
    let (cluster, encoder, desk) = start().await;
    let (vector, models) = (vec![1; 36], encoder.models());
    assert_eq!(cluster.get("/v1/status").await.unwrap()["models"], json!(models));

    let put = json!({"ops": [{"op": "put", "id": "a", "revision": 1, "vector": vector}]});
    for (made_by, cause) in [(json!(null), "models.dense"), (json!({"dense": "other/model"}), "other/model")]
    {
        let made_by = json!({"models": made_by});
        let write = cluster.try_write("dense", with(put.clone(), made_by.clone())).await;
        write.unwrap_err().assert(400, "invalid_request", cause);
        let search = cluster.post("/v1/search", with(json!({"vector": vector}), made_by)).await;
        search.unwrap_err().assert(400, "invalid_request", cause);
    }
    cluster.write("dense", deletes([0], 1)).await;

    desk.write("f.jsonl", [json!({"id": "a", "text": "tax", "vector": vector})]);
    assert_says(&desk.run(&cluster, "import f.jsonl").await.unwrap_err(), &["line 1", "--dense-model"]);
    let named = format!("import f.jsonl --dense-model {}", models.dense.fingerprint);
    assert_eq!(desk.json(&cluster, &named).await["written"]["token"], 1);
    assert!(
        desk.run(&cluster, &format!("{named} --blank-vectors")).await.unwrap_err().contains("has models")
    );
}
