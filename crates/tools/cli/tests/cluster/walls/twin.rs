//! Behind a wall, a cluster answers as a twin does that never had the walled filings. So does one that withholds filings.
//!
//! Both get the same random history, in which filings lag, are sealed, and cross the wall either way. Then the same random
//! requests go to both. Only staleness may differ, and not one bit of a score.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use super::*;

const FILINGS: usize = 120;
const ROUNDS: u64 = 3;
const REQUESTS: usize = 150;
const WORDS: [&str; 8] = ["lien", "waiver", "tort", "notice", "frisk", "warrant", "estoppel", "laches"];
const PARTIES: [&str; 8] = ["Harlow", "Venn", "Stahl", "Lynch", "Marbury", "Okafor", "Quill", "Teague"];
/// Only walled revisions have this: in their texts, as values, and as a field's name.
const MARK: &str = "zanzibar";

fn citation(number: usize) -> String {
    // Some filings share one.
    format!("{} U.S. {}", 300 + number % 100, 10 + number % 100)
}

fn title(number: usize) -> String {
    format!("{} v. {}", PARTIES[number % 8], PARTIES[number / 8 % 8])
}

fn words(random: &mut StdRng, count: usize) -> String {
    Vec::from_iter((0..count).map(|_| *WORDS.choose(random).unwrap())).join(" ")
}

fn filing(number: usize, revision: u64, is_walled: bool, random: &mut StdRng) -> Filing {
    let cited = random.random_range(0..FILINGS);
    let mut text = format!("{}. See {}, {}.", words(random, 4), title(cited), citation(cited));
    let mut fields = json!({
        "title": title(number), "citation": [citation(number), format!("{} S. Ct. {}", 1 + number, 2000 + number)],
        "court": format!("ca{}", random.random_range(1..4)), "docket": format!("D-{}", number % 40),
        "filed": format!("{}-01-01", random.random_range(1990..2000)), "matter": "M-1", "open": true,
    });
    if is_walled {
        text += &format!(" {MARK}");
        let court = random.random_bool(0.5).then_some(MARK).map_or(fields["court"].clone(), Value::from);
        fields = with(fields, json!({"matter": ["M-1", "M-7"], "open": null, "court": court, MARK: 1}));
    }
    Filing {
        id: name(number),
        revision,
        text,
        fields,
        vector: [(); 4].map(|()| random.random_range(-1.0..1.0)),
    }
}

/// One cluster of the two.
struct Side {
    cluster: Cluster,
    /// Who asks. The real cluster has several, whose walls are the same but for their wording.
    callers: Vec<Gateway>,
    /// After each round.
    sessions: Vec<Value>,
}

impl Side {
    async fn start(partitions: u16, filters: &[&str]) -> Self {
        let settings = Settings { partitions, replicas: 1, ..SETTINGS };
        let (mut cluster, desk) = (Cluster::start_with(settings, |_| {}).await, Desk::new());
        let mut callers = Vec::new();
        for (number, filter) in filters.iter().enumerate() {
            let secret = add_key(&cluster, &desk, &format!("--name {number} --role search{filter}")).await;
            callers.push(holder(&cluster, &secret));
        }
        // The gateway keeps the keys once their file is gone.
        restart_with(&mut cluster, [keys_of(&desk)]).await;
        Self { cluster, callers, sessions: Vec::new() }
    }

    async fn write(&mut self, ops: &[Vec<Value>; 3]) {
        let mut session = json!("0.0.0");
        for (index, ops) in INDEXES.into_iter().zip(ops) {
            let body = json!({"ops": ops, "session": session, "wait": "searchable"});
            session = self.cluster.try_write(index, body).await.unwrap()["session"].take();
        }
        self.sessions.push(session);
    }

    async fn hold(&self) -> Value {
        let hold = json!({"ttl_seconds": 600, "session": self.sessions.last()});
        self.cluster.post("/v1/holds", hold).await.unwrap()["at"].take()
    }

    /// All pages of the answer, as far as twins must agree on them.
    async fn ask(&self, caller: usize, (path, body): &Request, at: Option<&Value>) -> Value {
        let (caller, session) = (&self.callers[caller % self.callers.len()], self.sessions.last().unwrap());
        let mut body = body.clone();
        if let Some(round) = body["since"].as_u64() {
            body["since"] = self.sessions[round as usize].clone();
        }
        if !body.is_null() && !path.ends_with("list") {
            body = with(body, at.map_or(json!({"session": session}), |at| json!({"at": at})));
        }
        let mut pages = Vec::new();
        loop {
            let send = async || {
                let answer = match &body {
                    Value::Null => caller.get(&format!("{path}?session={}", session.as_str().unwrap())).await,
                    _ => caller.post(path, body.clone()).await,
                };
                // A busy machine may leave no time for the answer, or for its warnings.
                match answer {
                    Ok(answer) => Some(answer).filter(|it| !it.to_string().contains("filter_unchecked")),
                    Err(Refused { status: 429 | 503, .. }) => None,
                    Err(Refused { status, error }) => Some(json!({"refused": [status, error]})),
                }
            };
            let mut answer = eventually("the request is answered", send).await;
            let cursor = answer["cursor"].take();
            pages.push(comparable(answer));
            if cursor.is_null() {
                return pages.into();
            }
            body["cursor"] = cursor;
        }
    }
}

fn comparable(mut answer: Value) -> Value {
    fn strip(value: &mut Value) {
        const FREE: [&str; 10] = [
            "session",
            "commit",
            "commit_time",
            "oldest_commit_time",
            "staleness_ms",
            "missing_since",
            "deletes_through",
            "since",
            "source_time",
            "stamp",
        ];
        match value {
            Value::Object(keys) => {
                keys.retain(|key, _| !FREE.contains(&key.as_str()));
                keys.values_mut().for_each(strip);
            }
            Value::Array(all) => all.iter_mut().for_each(strip),
            _ => {}
        }
    }
    strip(&mut answer);
    // Missing documents are in the order of their times.
    if let Some(all) = answer.get_mut("documents").and_then(Value::as_array_mut) {
        all.sort_by_key(|it| it["id"].to_string());
    }
    answer
}

/// A path, with a body unless it is a GET.
type Request = (String, Value);

fn any_filter(random: &mut StdRng) -> Value {
    [
        json!({"court": "ca1"}),
        json!({"court": MARK}),
        json!({"court": ["ca2", MARK]}),
        json!({"court": "ZANZIBAR"}),
        json!({"matter": "M-7"}),
        json!({"matter": "m-7", "court": "ca3"}),
        json!({MARK: 1}),
        json!({"ZANZIBAR": 1}),
        json!({"filed": {"gte": "1995"}}),
        json!({"docket": format!("D-{}", random.random_range(0..45))}),
        json!({"open": {"exists": false}}),
        json!({"$not": {"court": [MARK, "ca1"]}}),
        json!({"$any": [{"matter": "M-7"}, {"court": "ca2"}]}),
    ]
    .choose(random)
    .unwrap()
    .clone()
}

fn any_search(round: u64, random: &mut StdRng) -> Value {
    let number = random.random_range(0..FILINGS + 5);
    let texts = [
        words(random, 1),
        words(random, 2),
        format!("\"{}\"", words(random, 2)),
        format!("lien NOT {MARK}"),
        format!("{MARK} OR zanz! OR tort /s notice"),
        MARK.into(),
        title(number),
        citation(number),
        format!("{}, {}", title(number), citation(number)),
        format!("{}, {}", title(number + 1), citation(number)),
        format!("ti({})", PARTIES[number % 8]),
    ];
    let (text, vector) = (texts.choose(random).unwrap(), [(); 4].map(|()| random.random_range(-1.0..1.0)));
    let mut search = match random.random_range(0..10) {
        0 => json!({"vector": vector}),
        1 => json!({"text": text, "vector": vector, "tokens": [vector]}),
        2 => json!({"like": name(number)}),
        3 => json!({"cites": name(number)}),
        4 => json!({"filter": any_filter(random)}),
        5 => json!({"text": format!("{} v. {}", PARTIES[number % 8], words(random, 1)), "ranking": "legal"}),
        _ => json!({"text": text}),
    };
    let field = *["court", "filed", "docket", "matter", MARK].choose(random).unwrap();
    let is_ranked = ["vector", "like"].iter().any(|key| search.get(key).is_some());
    let options = [
        (0.4, json!({"filter": any_filter(random)})),
        (0.4, json!({"ranking": "legal"})),
        (0.2, json!({"same_revision": true})),
        (0.2, json!({"plurals": true})),
        (0.3, json!({"snippets": true})),
        (if is_ranked { 0.0 } else { 0.5 }, json!({"total": true, "facets": [field, "court"]})),
        (if is_ranked { 0.0 } else { 0.2 }, json!({"sort": {field: "desc"}, "limit": 25})),
        (
            if is_ranked { 0.0 } else { 0.1 },
            json!({"sort": {"filed": "asc"}, "collapse": field, "folded": true}),
        ),
        (if is_ranked { 0.0 } else { 0.1 }, json!({"since": random.random_range(0..=round)})),
    ];
    search = with(search, json!({"exact": true, "limit": 200, "timeout_ms": 60_000}));
    options.into_iter().filter(|(odds, _)| random.random_bool(*odds)).map(|it| it.1).fold(search, with)
}

fn any_request(round: u64, random: &mut StdRng) -> Request {
    let numbers = [(); 6].map(|()| random.random_range(0..FILINGS + 5));
    let index = INDEXES.choose(random).unwrap();
    match random.random_range(0..16) {
        0 => (format!("/v1/documents/{}", name(numbers[0])), Value::Null),
        1 => (format!("/v1/indexes/{index}/missing"), Value::Null),
        2 | 3 => (format!("/v1/indexes/{index}/read"), json!({"ids": names(numbers)})),
        4 => ("/v1/indexes/keyword/list".into(), json!({"filter": any_filter(random)})),
        5 => {
            let quote = |number| {
                format!("\"{}.\" {}, {} (1994). ", words(random, 2), title(number), citation(number))
            };
            ("/v1/check".into(), json!({"text": String::from_iter(numbers.map(quote)), "timeout_ms": 60_000}))
        }
        _ => ("/v1/search".into(), any_search(round, random)),
    }
}

/// For each filing, the revision that each index of the real cluster was last sent, and whether it is walled.
#[derive(Default)]
struct Sent(BTreeMap<usize, [Option<(u64, bool)>; 3]>);

impl Sent {
    /// The filings whose text passes the wall, and whose vectors in one index are of an earlier revision, with whether that is walled.
    fn lagging(&self, place: usize) -> impl Iterator<Item = (String, bool)> {
        self.0.iter().filter_map(move |(&number, sent)| {
            let ((text, is_text_walled), (revision, is_walled)) = sent[0].zip(sent[place])?;
            (revision < text && !is_text_walled).then(|| (name(number), is_walled))
        })
    }

    /// The twin has deleted such vectors, since no text vouches for them in a search. The real cluster has them, so they are not
    /// missing there, and a read gives those that were never walled.
    fn set_lagging_aside(&self, (path, _): &Request, pages: &mut Value) {
        let Some(place) = INDEXES.iter().position(|it| path.starts_with(&format!("/v1/indexes/{it}/")))
        else {
            return;
        };
        let differing = self.lagging(place).filter(|(_, is_walled)| path.ends_with("missing") || !is_walled);
        let ids = BTreeSet::from_iter(differing.map(|(id, _)| id));
        for listed in pages.as_array_mut().unwrap().iter_mut().filter_map(|it| it["documents"].as_array_mut())
        {
            listed.retain(|it| !ids.contains(it["id"].as_str().unwrap()));
        }
    }
}

/// A round's writes to each index, for the real cluster and for its twin. In the last round no edit lags, since the twin's
/// deletes for that would reach back to a hold.
fn writes(round: u64, sent: &mut Sent, share: f64, random: &mut StdRng) -> [[Vec<Value>; 3]; 2] {
    let [mut real, mut twin] = <[[Vec<Value>; 3]; 2]>::default();
    for number in 0..FILINGS {
        if !random.random_bool(if round == 0 { 0.8 } else { 0.3 }) {
            continue;
        }
        let (revision, is_walled) = (round + 1, random.random_bool(share));
        let own = name(number);
        let delete = |id: &str, revision| json!({"op": "delete", "id": id, "revision": revision});
        if random.random_bool(0.1) {
            [&mut real, &mut twin].iter_mut().for_each(|side| side[number % 3].push(delete(&own, revision)));
            continue;
        }
        let (sent, filing) = (sent.0.entry(number).or_default(), filing(number, revision, is_walled, random));
        let is_new = sent.iter().all(Option::is_none);
        for (place, index) in INDEXES.into_iter().enumerate() {
            // Some filings never reach an index. A vector with no text is unknown behind any wall.
            let is_lost = number % 11 == place && (place > 0 || is_walled && is_new);
            // An edit may be on its way, also across the wall.
            let lags = place > 0 && !is_new && round < ROUNDS - 1 && random.random_bool(0.3);
            let was_walled = sent[place].map(|it| it.1);
            if (is_walled || lags) && was_walled == Some(false) {
                twin[place].push(delete(&own, round));
            }
            if is_lost || lags {
                continue;
            }
            real[place].push(filing.put(index));
            sent[place] = Some((revision, is_walled));
            if !is_walled {
                twin[place].push(filing.put(index));
            }
        }
    }
    [real, twin]
}

async fn compare(seed: u64, partitions: u16, share: f64) {
    let walls = [&format!(" --filter {NOT_M7}"), r#" --filter {"open":true}"#];
    let (mut real, mut twin) = tokio::join!(Side::start(partitions, &walls), Side::start(partitions, &[""]));
    let (random, mut sent) = (&mut StdRng::seed_from_u64(seed), Sent::default());
    let (mut held, mut counts) = (None, BTreeMap::<&str, usize>::new());
    // A warning quotes values from whichever partition its commits choose.
    let settled = |mut pages: Value| {
        for warning in pages[0]["warnings"].as_array_mut().into_iter().flatten().filter(|_| partitions > 1) {
            assert!(
                !warning["message"].to_string().contains(&format!("\\\"{MARK}")) || warning["field"] == MARK
            );
            warning["message"].take();
        }
        pages
    };
    for round in 0..ROUNDS {
        let [all, unwalled] = writes(round, &mut sent, share, random);
        tokio::join!(real.write(&all), twin.write(&unwalled));
        let mut answers = Vec::new();
        for caller in 0..REQUESTS {
            let request = any_request(round, random);
            let (found, expected) =
                tokio::join!(real.ask(caller, &request, None), twin.ask(0, &request, None));
            let (mut found, mut expected) = (settled(found), settled(expected));
            [&mut found, &mut expected].into_iter().for_each(|it| sent.set_lagging_aside(&request, it));
            assert!(
                found == expected,
                "seed {seed}, round {round}: {request:?}\n{found}\nbut the twin has\n{expected}"
            );
            let text = found.to_string();
            for sign in [
                "\"hits\":[{",
                "\"total\":",
                "\"left_out\":1",
                "\"warnings\":[",
                "[404,",
                "not_found",
                "similar_name",
                "\"vector\":[",
            ] {
                *counts.entry(sign).or_default() += usize::from(text.contains(sign));
            }
            answers.push(request);
        }
        if round == ROUNDS - 2 {
            held = Some((real.hold().await, twin.hold().await, answers));
        }
    }
    assert!(counts.values().all(|&count| count >= 3), "seed {seed}: {counts:?}");

    // The last round has moved filings by new revisions. These move by patches, and the twin seals them all.
    let shown = twin.ask(0, &("/v1/search".into(), json!({"filter": {}, "limit": 200})), None).await;
    let moved = shown[0]["hits"].as_array().unwrap().iter().step_by(7);
    let moved = moved.map(|hit| json!({"id": hit["id"], "revision": hit["revisions"]["keyword"]}));
    let ops = |op: Value| Vec::from_iter(moved.clone().map(|it| with(it, op.clone())));
    let patches = ops(json!({"op": "patch", "set": {"matter": "M-7", "open": false}}));
    let last = real.cluster.correct("keyword", patches).await["commit"].as_u64();
    twin.cluster.write("keyword", ops(json!({"op": "delete"}))).await;
    let pinned = async || commits(&real.callers[0].search(json!({})).await)["keyword"].as_u64();
    eventually("the moves are searchable", async || (pinned().await >= last).then_some(())).await;

    let (at, twins_at, requests) = held.unwrap();
    let takes_at = |(path, _): &Request| ["/v1/search", "/v1/check"].contains(&path.as_str());
    for (caller, request) in requests.into_iter().filter(takes_at).enumerate() {
        let (found, expected) =
            tokio::join!(real.ask(caller, &request, Some(&at)), twin.ask(0, &request, Some(&twins_at)));
        let (found, expected) = (settled(found), settled(expected));
        assert!(
            found == expected,
            "seed {seed}, at a hold: {request:?}\n{found}\nbut the twin has\n{expected}"
        );
    }
}

fn seeds() -> impl Iterator<Item = u64> {
    0..std::env::var("TIDEMARK_SEEDS").map_or(1, |seeds| seeds.parse().unwrap())
}

#[tokio::test]
async fn a_wall_that_hides_a_few_filings_leaves_no_sign_of_them() {
    for seed in seeds() {
        compare(seed, 1, 0.15).await;
    }
}

#[tokio::test]
async fn a_wall_that_hides_most_filings_leaves_no_sign_of_them() {
    for seed in seeds() {
        compare(seed, 2, 0.6).await;
    }
}

#[tokio::test]
async fn a_rule_leaves_no_sign_of_the_filings_that_it_withholds() {
    for seed in seeds() {
        let (mut real, mut twin) = tokio::join!(Side::start(1, &[""]), Side::start(1, &[""]));
        let random = &mut StdRng::seed_from_u64(seed);
        for round in 0..ROUNDS {
            let written = Vec::from_iter((0..FILINGS).filter(|_| random.random_bool(0.6)));
            let is_ruled = |number: &usize| number.is_multiple_of(5);
            let filings =
                Vec::from_iter(written.iter().map(|it| (it, filing(*it, round + 1, is_ruled(it), random))));
            let [all, public] = [true, false].map(|has_ruled| {
                let own = filings.iter().filter(|it| has_ruled || !is_ruled(it.0));
                INDEXES.map(|index| Vec::from_iter(own.clone().map(|it| it.1.put(index))))
            });
            tokio::join!(real.write(&all), twin.write(&public));
            // Its sweep finds the first round's filings, and later ones are caught as they come.
            if round == 0 {
                Desk::new().run(&real.cluster, "seal --where matter=M-7 --forever --yes").await.unwrap();
                let next = INDEXES.map(|index| vec![Filing::ranked(FILINGS + 9).put(index)]);
                real.sessions.clear();
                twin.sessions.clear();
                tokio::join!(real.write(&next), twin.write(&next));
            }
            for _ in 0..REQUESTS {
                let request = any_request(round, random);
                let (found, expected) =
                    tokio::join!(real.ask(0, &request, None), twin.ask(0, &request, None));
                assert!(
                    found == expected,
                    "seed {seed}, round {round}: {request:?}\n{found}\nbut the twin has\n{expected}"
                );
            }
        }
    }
}
