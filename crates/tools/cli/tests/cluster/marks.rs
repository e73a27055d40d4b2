//! Filings whose id, word, field and vectors nothing else has, and searches of files and answers for them.
//!
//! Texts are stored compressed, so words are found in dictionaries and batches. The simulation's tests decode the texts.

use std::{collections::BTreeSet, path::Path};

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

use crate::harness::*;

pub const DIMS: usize = 16;

#[derive(Clone)]
pub struct Marked {
    pub id: String,
    pub docket: String,
    word: String,
    field: String,
    vector: Vec<i8>,
    token: Vec<i8>,
}

/// Whole numbers with a peak of 127, which are stored as they are.
fn marked_vector(random: &mut StdRng) -> Vec<i8> {
    [127].into_iter().chain((1..DIMS).map(|_| random.random_range(-127..=127))).collect()
}

/// Asks again while a busy machine sheds the request.
pub async fn ask(gateway: &Gateway, path: &str, body: Option<Value>) -> Result<Value, Refused> {
    let attempt = async || {
        let outcome = match &body {
            Some(body) => gateway.post(path, body.clone()).await,
            None => gateway.get(path).await,
        };
        Some(outcome).filter(|outcome| !matches!(outcome, Err(Refused { status: 429 | 503, .. })))
    };
    eventually("the request is taken", attempt).await
}

impl Marked {
    pub const IN_FILES: [&str; 5] = ["field", "id", "token", "vector", "word"];
    pub const IN_ANSWERS: [&str; 9] =
        ["dense", "document", "field", "keyword", "list", "token", "tokens", "vector", "word"];

    pub fn new(number: u64) -> Self {
        let random = &mut StdRng::seed_from_u64(number);
        let mut letters = || String::from_iter((0..20).map(|_| random.random_range('a'..='z')));
        let (id, word, field) = (letters(), letters() + "x", letters());
        let (vector, token) = (marked_vector(random), marked_vector(random));
        Self { id, docket: format!("docket-{number}"), word, field, vector, token }
    }

    pub fn put(&self, index: &str) -> Value {
        let content = match index {
            "keyword" => json!({
                "text": format!("immunity for the informant {}", self.word),
                "fields": {"home": self.field, "docket": self.docket},
            }),
            "dense" => json!({"vector": self.vector}),
            _ => json!({"tokens": [self.token]}),
        };
        with(json!({"op": "put", "id": self.id, "revision": 1}), content)
    }

    pub fn delete(&self) -> Value {
        json!({"op": "delete", "id": self.id, "revision": 1})
    }

    /// The ways of asking that show it, at the newest commits or at these.
    pub async fn shown_by(&self, gateway: &Gateway, at: Option<&Value>) -> Vec<&'static str> {
        let session = if at.is_none() { gateway.load(&[]).await } else { Value::Null };
        let (mut ways, filter) = (BTreeSet::new(), json!({"home": self.field}));
        for (way, search) in [
            ("word", json!({"text": self.word, "snippets": true})),
            ("field", json!({"text": "immunity", "filter": filter})),
            ("vector", json!({"vector": self.vector})),
            ("tokens", json!({"text": "immunity", "tokens": [self.token]})),
        ] {
            let search = with(search, json!({"at": at, "session": session, "timeout_ms": 30_000}));
            let mut answer = ask(gateway, "/v1/search", Some(search.clone())).await.unwrap();
            // The answer repeats the query, which is the asker's own word and no trace.
            assert_eq!(answer["understood"].take(), search["text"]);
            if self.is_named_in(&answer) {
                ways.insert(way);
            }
        }
        for (index, content) in INDEXES.into_iter().zip(["text", "vector", "tokens"]) {
            let pin = json!({"at": at.map(|at| &at[index]), "session": session});
            let read = ask(
                gateway,
                &format!("/v1/indexes/{index}/read"),
                Some(with(json!({"ids": [self.id]}), pin)),
            )
            .await
            .unwrap();
            if [content, "fields"].iter().any(|key| !read["documents"][0][key].is_null()) {
                ways.insert(index);
            }
        }
        if at.is_none() {
            let list = json!({"filter": filter, "past_revisions": true});
            let listed = ask(gateway, "/v1/indexes/keyword/list", Some(list)).await.unwrap();
            ways.extend(self.is_named_in(&listed).then_some("list"));
            match ask(gateway, &format!("/v1/documents/{}", self.id), None).await {
                Ok(_) => _ = ways.insert("document"),
                Err(refused) => assert_eq!(refused.status, 404, "{refused:?}"),
            }
        }
        ways.into_iter().collect()
    }

    pub fn is_named_in(&self, answer: &Value) -> bool {
        let answer = answer.to_string();
        [&self.id, &self.word, &self.field].iter().any(|mark| answer.contains(*mark))
    }

    /// Its marks as files have them, in the order of [`Self::IN_FILES`].
    fn stored(&self) -> [Vec<u8>; 5] {
        let bytes = |vector: &[i8]| Vec::from_iter(vector.iter().map(|&value| value as u8));
        // A dictionary may store only what differs from the word before.
        let tail = |text: &str| text.as_bytes()[4..].to_vec();
        [tail(&self.field), tail(&self.id), bytes(&self.token), bytes(&self.vector), tail(&self.word)]
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trace {
    pub id: String,
    pub kind: &'static str,
    pub file: String,
}

/// The marks of these filings in every file of a cluster, but for the audit events in its nodes' logs.
pub fn traces(filings: &[Marked], root: &Path) -> BTreeSet<Trace> {
    let start = |bytes: &[u8]| usize::from(bytes[0]) << 8 | usize::from(bytes[1]);
    let mut by_start = vec![Vec::new(); 1 << 16];
    for filing in filings {
        for (kind, mark) in Marked::IN_FILES.into_iter().zip(filing.stored()) {
            by_start[start(&mark)].push((filing, kind, mark));
        }
    }
    let mut traces = BTreeSet::new();
    // A running node may remove a file meanwhile.
    for entry in walkdir::WalkDir::new(root).into_iter().flatten() {
        let Ok(mut bytes) = std::fs::read(entry.path()) else { continue };
        let file = entry.path().strip_prefix(root).unwrap().display().to_string();
        if entry.depth() == 1 && file.ends_with(".log") {
            let log = String::from_utf8_lossy(&bytes);
            bytes = String::from_iter(log.lines().filter(|line| !line.contains(" audit: "))).into_bytes();
        }
        for (place, pair) in bytes.windows(2).enumerate() {
            for (filing, kind, mark) in &by_start[start(pair)] {
                if bytes[place..].starts_with(mark) {
                    traces.insert(Trace { id: filing.id.clone(), kind, file: file.clone() });
                }
            }
        }
    }
    traces
}
