//! A naive cluster answers from the requests alone. Its answers must pass, and each planted fault be caught.

use std::{
    collections::{BTreeMap, HashMap},
    sync::LazyLock,
};

use clap::Parser;
use serde_json::Value;
use tidemark_api::{Hit, Op, OpKind, SearchRequest, SearchResponse, Session, Stage};
use tidemark_core::{Commit, Commits, DocKey, Index, PerIndex, Revision, Timestamp};
use tidemark_workload::{Block, CorpusShape, EventKind, Version};

use super::*;
use crate::{
    ledger::{Burst, LEDGER_ID},
    options::{Part, Traffic},
    plan::Plan,
    record::{Batch, Observation, Record, Sample, Searches},
    requests::{Kind, Question, block_ops, put},
};

const BLOCKS_PER_BATCH: u64 = 10;
const UNFILTERED_QUERY: u64 = 2;

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    traffic: Traffic,
}

/// Every op with its commit. What earlier runs wrote is in commit 0.
struct Model {
    corpus: Corpus,
    plan: Plan,
    log: PerIndex<Vec<(Commit, Op)>>,
    batches: PerIndex<Vec<Batch>>,
}

/// A run of 400 blocks with a burst, after one of 100 blocks with another.
static MODEL: LazyLock<Model> = LazyLock::new(|| {
    let options = "bench --writes 100 --seconds 18 --warm-up 2 --calm 1 --writers 2 --burst dense";
    let plan = Plan {
        corpus: CorpusShape { documents: 1000, ..Default::default() },
        unloaded: 0,
        traffic: Options::parse_from(options.split(' ')).traffic,
        start: Timestamp(0),
        first_block: 100,
        earlier_bursts: vec![Burst { index: Index::Keyword, blocks: 20..40 }],
        mass_sealed: false,
    };
    let corpus = Corpus::new(plan.corpus);
    let (mut log, mut batches) = (PerIndex::<Vec<_>>::default(), PerIndex::<Vec<_>>::default());
    for index in Index::ALL {
        let bursts = [plan.earlier_bursts[0].clone(), plan.burst().unwrap()];
        let ops =
            |block| block_ops(&corpus, index, block, bursts.iter().any(|burst| burst.covers(index, block)));
        let loaded = (0..1000).map(|document| put(&corpus, index, Version::loaded(document)));
        log[index].extend(loaded.chain((0..100).map(Block).flat_map(ops)).map(|op| (Commit::ZERO, op)));
        for number in 0..40 {
            // The second writer's batch lands first, so events arrive out of order.
            let first = Block(100 + number / 2 * 2 * BLOCKS_PER_BATCH + (1 - number % 2));
            let (commit, time) = (Commit(number + 1), commit_time(Commit(number + 1)));
            log[index]
                .extend(plan.writer_blocks(first, BLOCKS_PER_BATCH).flat_map(ops).map(|op| (commit, op)));
            batches[index].push(Batch {
                first,
                blocks: BLOCKS_PER_BATCH,
                sent: time,
                acknowledged: time,
                commit,
                commit_time: time,
                deletes_commit: commit,
                unsure_after: None,
                throttled: 0,
                searchable: None,
            });
        }
    }
    log.keyword.push((Commit::ZERO, Op::put_text(LEDGER_ID, Revision(1), "", None)));
    Model { corpus, plan, log, batches }
});

fn verify(run: &Run) -> Verification {
    super::verify(&MODEL.corpus, run)
}

fn commit_time(commit: Commit) -> f64 {
    0.5 + commit.0 as f64 / 2.0
}

impl Model {
    fn deleted(&self, index: Index, at: Commit) -> impl Iterator<Item = &Op> {
        self.log[index]
            .iter()
            .filter(move |(commit, op)| *commit <= at && op.op == OpKind::Delete)
            .map(|(_, op)| op)
    }

    fn held(&self, index: Index, at: Commit) -> BTreeMap<&str, &Op> {
        let mut ops: Vec<&Op> =
            self.log[index].iter().filter(|(commit, _)| *commit <= at).map(|(_, op)| op).collect();
        ops.sort_by_key(|op| op.revision);
        let mut held: BTreeMap<&str, &Op> = ops.into_iter().map(|op| (op.id.as_str(), op)).collect();
        held.retain(|_, op| op.op == OpKind::Put);
        held
    }

    fn search(&self, request: &SearchRequest, view: View) -> SearchResponse {
        let held = PerIndex::from_fn(|index| self.held(index, view.at[index]));
        let mut sealed = HashMap::<&str, Revision>::new();
        for delete in Index::ALL.into_iter().flat_map(|index| self.deleted(index, view.seals[index])) {
            sealed
                .entry(&delete.id)
                .and_modify(|most| *most = delete.revision.max(*most))
                .or_insert(delete.revision);
        }
        let filter = serde_json::to_value(&request.filter).unwrap();
        let eligible: Vec<PerIndex<&Op>> = (held.keyword.keys())
            .filter_map(|id| PerIndex::try_from_fn(|index| held[index].get(id).copied().ok_or(())).ok())
            .filter(|ops| ops.values().all(|op| sealed.get(op.id.as_str()) < Some(&op.revision)))
            .filter(|ops| {
                passes(&filter, &serde_json::from_str(ops.keyword.fields.as_ref().unwrap().json()).unwrap())
            })
            .collect();

        let texts: Vec<Vec<&str>> = held.keyword.values().map(|op| words(&op.text)).collect();
        let (count, total) = (texts.len() as f32, texts.iter().map(Vec::len).sum::<usize>() as f32);
        let weight = |word| {
            let df = texts.iter().filter(|text| text.contains(&word)).count() as f32;
            (word, ((count - df + 0.5) / (df + 0.5)).ln_1p())
        };
        let weights: Vec<(&str, f32)> = words(&request.text).into_iter().map(weight).collect();
        let bm25 = |ops: &PerIndex<&Op>| {
            let text = words(&ops.keyword.text);
            let term = |(word, weight): &(&str, f32)| {
                let tf = text.iter().filter(|other| *other == word).count() as f32;
                weight * tf / (tf + 1.2 * (0.25 + 0.75 * text.len() as f32 * count / total))
            };
            Some(weights.iter().map(term).sum()).filter(|&score| score > 0.0)
        };
        let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
        let dense =
            |ops: &PerIndex<&Op>| Some(dot(&request.vector.as_ref()?.0, &ops.dense.vector.as_ref()?.0));
        let token = |ops: &PerIndex<&Op>| {
            let rows = ops.token.tokens.as_ref()?.values.chunks(32);
            let best = |query| rows.clone().map(|row| dot(query, row)).fold(f32::MIN, f32::max);
            Some(request.tokens.as_ref()?.values.chunks(32).map(best).sum())
        };
        let top = |score: &dyn Fn(&PerIndex<&Op>) -> Option<f32>| -> HashMap<&str, f32> {
            let mut scored: Vec<_> =
                eligible.iter().filter_map(|ops| Some((&*ops.keyword.id, score(ops)?))).collect();
            scored.sort_by(|a, b| b.1.total_cmp(&a.1).then(DocKey::of(a.0).cmp(&DocKey::of(b.0))));
            scored.into_iter().take(100).collect()
        };
        let (by_words, by_vector) = (top(&bm25), top(&dense));
        let hit = |ops: &PerIndex<&Op>| {
            let id = ops.keyword.id.as_str();
            let (keyword, dense) = (by_words.get(id).copied(), by_vector.get(id).copied());
            let (gathered, scores) = (keyword.or(dense)?, PerIndex { keyword, dense, token: token(ops) });
            let (revisions, fields) = (ops.map(|op| op.revision), ops.keyword.fields.clone()?);
            Some(Hit {
                passages: None,
                stamp: Default::default(),
                id: id.into(),
                score: scores.token.unwrap_or(gathered),
                scores,
                revisions,
                fields,
                snippet: None,
                reason: None,
            })
        };
        let mut hits: Vec<Hit> = eligible.iter().filter_map(hit).collect();
        hits.sort_by(|a, b| b.score.total_cmp(&a.score));
        let cursor = (hits.len() as u64 > request.limit()).then(String::new);
        hits.truncate(request.limit() as usize);
        let stages = stages(view, 0);
        SearchResponse {
            cut_at: None,
            understood: None,
            receipt: None,
            total: None,
            facets: None,
            facets_cut: None,
            folded: None,
            forms: None,
            warnings: Vec::new(),
            sources: Vec::new(),
            hits,
            stages,
            oldest_commit_time: Timestamp(0),
            staleness_ms: 0,
            session: Session(view.at),
            cursor,
        }
    }

    fn sample(&self, kind: Kind, number: u64, view: View) -> Sample {
        let about = (kind == Kind::DenseFresh).then(|| Block(110).appended(&self.plan.corpus));
        let question = Question { kind, number, about };
        Sample {
            question,
            pages: vec![self.search(&question.request(&self.corpus, &self.plan.traffic.queries).1, view)],
        }
    }

    fn run(&self, samples: Vec<Sample>, observations: Vec<Observation>) -> Run {
        let searches = vec![Searches { samples, observations, ..Default::default() }];
        Run { batches: self.batches.clone(), searches, ..Run::new(self.plan.clone()) }
    }
}

fn words(text: &Option<String>) -> Vec<&str> {
    text.as_deref().unwrap_or_default().split_whitespace().collect()
}

fn passes(filter: &Value, fields: &Value) -> bool {
    let (filed, range) = (fields["filed"].as_str(), &filter["filed"]);
    let in_range = range.is_null() || (range["gte"].as_str()..=range["lte"].as_str()).contains(&filed);
    in_range && (filter["court"].is_null() || filter["court"][0] == fields["court"])
}

fn view(at: &str, seals: &str) -> View {
    View { at: at.parse::<Commits>().unwrap(), seals: seals.parse().unwrap() }
}

fn stages(view: View, staleness_ms: u64) -> tidemark_api::Stages {
    PerIndex::from_fn(|index| Stage {
        commit: view.at[index],
        commit_time: MODEL.plan.timestamp(commit_time(view.at[index])),
        deletes_through: view.seals[index],
        staleness_ms,
        ..Default::default()
    })
}

#[track_caller]
fn assert_caught(run: &Run, problem: &str) {
    let found = verify(run).violations;
    assert!(found.0.contains_key(problem), "expected {problem:?}, found {found:?}");
}

#[test]
fn right_answers_pass_at_any_commits() {
    let views = [
        view("0.0.0", "0.0.0"),
        view("31.9.17", "33.9.30"),
        view("5.38.21", "5.40.21"),
        view("40.40.40", "40.40.40"),
    ];
    let kinds = [Kind::Pipeline, Kind::Keyword, Kind::Dense, Kind::DenseFiltered, Kind::DenseFresh];
    let samples = (0..40).map(|number| MODEL.sample(kinds[number % 5], number as u64, views[number % 4]));
    let mut verification = verify(&MODEL.run(samples.collect(), Vec::new()));
    assert_eq!((verification.answers_checked, verification.violations.total()), (40, 0), "{verification:#?}");
    for (name, share) in verification.quality.named() {
        assert_eq!(share.value(), Some(1.0), "{name}");
    }
}

#[test]
fn answers_from_other_commits_than_reported_are_caught() {
    let reported = view("20.20.20", "30.30.30");
    let cases = [
        (Kind::Keyword, view("21.20.20", "30.30.30"), "a keyword score is wrong"),
        (Kind::Dense, view("20.20.20", "20.20.20"), "a hit is not eligible"),
        (Kind::Dense, view("20.20.10", "30.30.30"), "a hit has the wrong revisions"),
    ];
    for (kind, used, problem) in cases {
        let mut sample = MODEL.sample(kind, UNFILTERED_QUERY, used);
        sample.pages[0].stages = stages(reported, 0);
        assert_caught(&MODEL.run(vec![sample], Vec::new()), problem);
    }
}

#[test]
fn altered_hits_are_caught() {
    type Fault = fn(&mut Vec<Hit>);
    let cases: [(Kind, Fault, &str); 7] = [
        (Kind::Keyword, |hits| drop(hits.remove(3)), "keyword candidates are not the best"),
        (Kind::Dense, |hits| drop(hits.pop()), "a hit list is short"),
        (Kind::Dense, |hits| hits[1] = hits[0].clone(), "a hit repeats"),
        (Kind::Dense, |hits| hits[0].scores.dense = Some(hits[0].score + 0.03), "a dense score is wrong"),
        (Kind::Pipeline, |hits| hits[9].scores.token = Some(0.0), "a token score is wrong"),
        (Kind::Pipeline, |hits| hits[0].fields = Default::default(), "a hit has the wrong fields"),
        (Kind::Pipeline, |hits| drop(hits.drain(..5)), "a candidate is skipped"),
    ];
    for (kind, fault, problem) in cases {
        let mut sample = MODEL.sample(kind, UNFILTERED_QUERY, view("0.0.0", "0.0.0"));
        fault(&mut sample.pages[0].hits);
        assert_caught(&MODEL.run(vec![sample], Vec::new()), problem);
    }
}

#[test]
fn a_hit_that_does_not_tie_with_the_one_it_replaces_is_a_miss() {
    let at = view("0.0.0", "0.0.0");
    let quality = |sample| verify(&MODEL.run(vec![sample], Vec::new())).quality;

    // The list is full, but its best gave way to the 101st.
    let mut sample = MODEL.sample(Kind::Dense, UNFILTERED_QUERY, at);
    let (query, _) = sample.question.request(&MODEL.corpus, &MODEL.plan.traffic.queries);
    let hits = &mut sample.pages[0].hits;
    let score = |op: &Op| brute_force::dot(&query.vector, &op.vector.as_ref().unwrap().0);
    let others = MODEL.held(Index::Dense, Commit::ZERO).into_values();
    let others = others.filter(|op| hits.iter().all(|hit| hit.id != op.id));
    hits[0].id = others.max_by(|a, b| score(a).total_cmp(&score(b))).unwrap().id.clone();
    assert_eq!(quality(sample).recall_unfiltered, Share { found: 99, of: 100 });

    // The page's best gave way to the eleventh.
    let mut sample = MODEL.sample(Kind::Pipeline, UNFILTERED_QUERY, at);
    let (_, request) = sample.question.request(&MODEL.corpus, &MODEL.plan.traffic.queries);
    sample.pages[0] = MODEL.search(&SearchRequest { limit: Some(11), ..request }, at);
    sample.pages[0].hits.remove(0);
    assert_eq!(quality(sample).top_ten_overlap, Share { found: 9, of: 10 });
}

#[test]
fn a_write_of_unknown_outcome_excuses_only_the_commits_it_may_be_in() {
    let samples =
        ["8.1.1", "9.1.1", "10.1.1"].map(|at| MODEL.sample(Kind::Keyword, UNFILTERED_QUERY, view(at, at)));
    let mut run = MODEL.run(samples.into(), Vec::new());
    run.batches.keyword[9].unsure_after = Some(Commit(8));
    let verification = verify(&run);
    assert_eq!((verification.answers_checked, verification.undecidable), (2, 1));
}

#[test]
fn staleness_and_deletes_are_held_to_what_the_writers_know() {
    // At 10.6 s the writers have been told of commit 20. Token commit 8 has the events of the first 4 s; the
    // next new document reached the others at 5 s, and the commit itself is from 4.5 s.
    let observe = |at, seals, staleness_ms, refused| {
        let stages = stages(view(at, seals), staleness_ms);
        MODEL.run(Vec::new(), vec![Observation { sent: 10.6, received: 10.7, stages, refused, paged: false }])
    };
    assert_eq!(verify(&observe("20.20.8", "20.20.20", 6600, false)).violations.total(), 0);
    assert_caught(&observe("20.20.8", "20.20.20", 6500, false), "staleness is understated");
    assert_caught(&observe("20.20.8", "20.20.19", 6600, false), "an acknowledged delete was not checked");
    assert_eq!(verify(&observe("20.20.8", "20.20.20", 6600, true)).staleness.needless_refusals, 0);
    assert_eq!(verify(&observe("20.20.19", "20.20.20", 6600, true)).staleness.needless_refusals, 1);

    // Without watermarks, a fleet that is behind still has fresh commits.
    for (staleness_ms, violations) in [(5600, 0), (5000, 1)] {
        let mut run = observe("20.20.8", "20.20.20", staleness_ms, false);
        run.plan.traffic.no_watermarks = true;
        run.searches[0].observations[0].stages.token.commit_time = Timestamp(10_500);
        assert_eq!(verify(&run).violations.total(), violations);
    }
}

#[test]
fn a_writer_whose_first_batch_was_sent_twice_counts_from_the_commit_that_acknowledged_it() {
    // The two writers' first batches are commits 1 and 2. No other index has anything that the token index lacks.
    let understated = |token_commit: u64| {
        let mut stages = stages(view(&format!("0.0.{token_commit}"), "40.40.40"), 20_000);
        (stages.token.commit_time, stages.token.staleness_ms) = (Timestamp(10_550), 100);
        let mut run = MODEL.run(
            Vec::new(),
            vec![Observation { sent: 10.6, received: 10.7, stages, refused: false, paged: false }],
        );
        for batch in &mut run.batches.token {
            batch.unsure_after = (batch.commit <= Commit(2)).then_some(Commit::ZERO);
            batch.commit.0 += 10;
        }
        verify(&run).violations.0.contains_key("staleness is understated")
    };
    assert_eq!([10, 11].map(understated), [false, true]);
}

#[test]
fn a_document_that_an_edit_brought_early_is_not_missing() {
    // One block a batch. The token index gets a new document last of all, and an edit of it first.
    let (shape, blocks) = (&MODEL.plan.corpus, MODEL.plan.blocks());
    let touches = |block: u64, document, kind| {
        Block(block)
            .events(shape, false)
            .any(|event| event.kind == kind && event.version.document == document)
    };
    let overtaking = blocks.clone().find_map(|new| {
        let document = Block(new).appended(shape).document;
        let edit =
            (new + 1..blocks.end).step_by(2).find(|&block| touches(block, document, EventKind::Edit))?;
        (!blocks.clone().any(|block| touches(block, document, EventKind::Delete))).then_some((new, edit))
    });
    let (new, edit) = overtaking.unwrap();
    let violations = |token_has_up_to: u64| {
        let mut run = MODEL.run(Vec::new(), Vec::new());
        run.plan.traffic.no_watermarks = true;
        let example = run.batches.token[0].clone();
        let batch = |block: u64, commit: u64| {
            let (commit, time) = (Commit(commit), if block == new { 1.0 } else { 30.0 });
            let times = Batch { sent: time, acknowledged: 31.0, commit_time: time, ..example.clone() };
            Batch { first: Block(block), blocks: 1, commit, deletes_commit: commit, ..times }
        };
        run.batches = PerIndex::from_fn(|index| {
            let is_late = |block| {
                index == Index::Token && (block > token_has_up_to || block >= new && block % 2 == new % 2)
            };
            blocks.clone().map(|block| batch(block, if is_late(block) { 60 } else { 59 })).collect()
        });
        let stages = stages(view("59.59.59", "60.60.60"), 100);
        run.searches[0].observations.push(Observation {
            sent: 30.1,
            received: 30.2,
            stages,
            refused: false,
            paged: false,
        });
        verify(&run).violations.total()
    };
    assert_eq!((violations(edit), violations(new)), (0, 1));
}

#[test]
fn commit_times_from_a_slow_clock_are_corrected_only_as_far_as_writes_prove() {
    for (staleness_ms, violations) in [(100, 0), (90, 3)] {
        let mut stages = stages(view("40.40.40", "40.40.40"), staleness_ms);
        let mut run = MODEL.run(Vec::new(), Vec::new());
        for index in Index::ALL {
            stages[index].commit_time = stages[index].commit_time.minus_millis(130);
            run.batches[index].iter_mut().for_each(|batch| batch.commit_time -= 0.13);
        }
        run.searches[0].observations.push(Observation {
            sent: 20.6,
            received: 20.7,
            stages,
            refused: false,
            paged: false,
        });
        assert_eq!(verify(&run).violations.total(), violations);
    }
}

#[test]
fn the_parts_clocks_are_compared_as_their_writes_show() {
    // The second machine's clock is 70 ms ahead. Its batches seem to be acknowledged late, and the first
    // machine's to be acknowledged before searches that were really sent sooner.
    let violations = |lead: f64, early: f64| {
        let record = |number: u32| {
            let mut batches = MODEL.batches.clone();
            for index in Index::ALL {
                batches[index].retain(|batch| batch.commit.0 % 2 == u64::from(number) - 1);
                batches[index].iter_mut().filter(|_| number == 2).for_each(|batch| {
                    (batch.sent, batch.acknowledged) = (batch.sent + lead, batch.acknowledged + lead)
                });
            }
            let sent = commit_time(Commit(20)) - early + lead;
            let stages = stages(view("19.19.19", "19.19.19"), 5000);
            let observation = Observation { sent, received: sent, stages, refused: false, paged: false };
            let observations = Vec::from_iter((number == 2).then_some(observation));
            let (plan, part) = (MODEL.plan.clone(), Part { number, count: 2 });
            let searches = Searches { observations, ..Default::default() };
            Record {
                token_bits: Default::default(),
                version: 0,
                plan,
                part,
                batches,
                searches,
                snapshots: Vec::new(),
                mass_seals: Vec::new(),
            }
        };
        verify(&Run::merge(vec![record(1), record(2)]).unwrap()).violations.total()
    };
    assert_eq!([violations(0.07, 0.005), violations(0.07, -0.01), violations(0.0, -0.01)], [0, 3, 3]);
}

/// Half an hour in which the second machine's clock gains 59 ms. A write takes 10 ms to its commit and 10 ms back.
/// Returns the violations by kind, if at `time` a machine's search lacks the commit that another's writer saw `late` before.
fn with_drift(time: f64, (reader, writer): (u32, u32), late: f64, understated: f64) -> Vec<String> {
    let clock = |part: u32, time: f64| time + f64::from(part - 1) * 0.059 * time / 1800.0;
    let lacking = Commit((2.0 * time) as u64 + u64::from(writer) - 1);
    let record = |number: u32| {
        let batch = |commit: u64| {
            let (commit, first) = (Commit(commit), Block(100 + commit));
            let stamped = commit_time(commit);
            let (sent, acknowledged) = (clock(number, stamped - 0.01), clock(number, stamped + 0.01));
            let (deletes_commit, usual) = (commit, MODEL.batches.dense[0].clone());
            Batch {
                first,
                blocks: 1,
                sent,
                acknowledged,
                commit,
                commit_time: stamped,
                deletes_commit,
                ..usual
            }
        };
        let batches =
            PerIndex::from_fn(|_| Vec::from_iter((u64::from(number) + 1..3600).step_by(2).map(batch)));
        let sent = commit_time(lacking) + 0.01 + late;
        let lag_of = |part, commit: Commit| clock(part, sent) - MODEL.plan.due(Block(100 + commit.0));
        let lag = lag_of(writer, lacking).max(lag_of(3 - writer, lacking.next()));
        let before = Commits::from_fn(|_| Commit(lacking.0 - 1));
        let stages = stages(View { at: before, seals: before }, (1000.0 * (lag - understated)).ceil() as u64);
        let sent = clock(number, sent);
        let observation = Observation { sent, received: sent, stages, refused: false, paged: false };
        let searches = Searches {
            observations: Vec::from_iter((number == reader).then_some(observation)),
            ..Default::default()
        };
        let (mut plan, part) = (MODEL.plan.clone(), Part { number, count: 2 });
        plan.traffic.seconds = 200;
        let (token_bits, snapshots, mass_seals) = Default::default();
        Record { version: 0, plan, token_bits, part, batches, searches, snapshots, mass_seals }
    };
    verify(&Run::merge(vec![record(1), record(2)]).unwrap()).violations.0.into_keys().collect()
}

#[test]
fn clocks_that_drift_apart_neither_raise_a_false_alarm_nor_hide_a_fault() {
    for time in [10.0, 900.0, 1790.0] {
        for parts @ (reader, writer) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
            // Across machines, the writes leave 20 ms in doubt.
            let fault = if reader == writer { 0.004 } else { 0.024 };
            let case = format!("{parts:?} at {time}");
            assert_eq!(with_drift(time, parts, -0.001, 0.0), [""; 0], "{case}");
            assert_eq!(
                with_drift(time, parts, fault, 0.0),
                ["an acknowledged delete was not checked"],
                "{case}"
            );
            assert_eq!(with_drift(time, parts, -0.001, 0.024), ["staleness is understated"], "{case}");
        }
    }
}
