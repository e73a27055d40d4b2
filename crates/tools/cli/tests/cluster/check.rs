//! `tidemark check` passes a sound cluster, and catches a fault planted for each promise.

use std::{cell::Cell, time::Duration};

use tidemark_check::{
    Failure, Gateway, Options, Oracle, Promise, Report, drive,
    history::{Call, Change, Doc, Earlier, Entry, Header, Moment, Search, SearchKind},
};
use tidemark_client::{Client, api::*};
use tidemark_core::{Commit, Index, Revision};
use tokio::{process::Command, time::sleep};

use crate::harness::{Cluster, PROGRAM, SETTINGS, ranked};

/// A gateway behind a network that loses some writes, holds some back, and loses the replies to others.
struct Lossy {
    real: (String, Client),
    writes: Cell<u64>,
}

impl Gateway for Lossy {
    fn name(&self) -> String {
        self.real.name()
    }

    async fn write(&self, index: Index, request: WriteRequest) -> Result<WriteResponse, Failure> {
        match self.writes.replace(self.writes.get() + 1) % 20 {
            0 => {}
            7 => _ = self.real.write(index, request).await,
            14 => {
                let real = self.real.clone();
                tokio::spawn(async move {
                    sleep(Duration::from_millis(700)).await;
                    real.write(index, request).await
                });
            }
            _ => return self.real.write(index, request).await,
        }
        Err(Failure::Unknown("lost".into()))
    }

    async fn search(&self, request: SearchRequest) -> Result<SearchResponse, Failure> {
        self.real.search(request).await
    }

    async fn read(&self, index: Index, request: ReadRequest) -> Result<ReadResponse, Failure> {
        self.real.read(index, request).await
    }

    async fn document(&self, id: &str, session: Session) -> Result<DocumentResponse, Failure> {
        self.real.document(id, session).await
    }

    async fn missing(&self, index: Index) -> Result<MissingResponse, Failure> {
        self.real.missing(index).await
    }

    async fn place_hold(&self, request: HoldRequest) -> Result<Hold, Failure> {
        self.real.place_hold(request).await
    }

    async fn release_hold(&self, id: &str) -> Result<(), Failure> {
        self.real.release_hold(id).await
    }

    async fn remove_writer(&self, index: Index, name: &str) -> Result<(), Failure> {
        self.real.remove_writer(index, name).await
    }

    async fn erasure(&self) -> Result<Option<Erasure>, Failure> {
        self.real.erasure().await
    }
}

pub struct History {
    header: Header,
    entries: Vec<Entry>,
}

impl History {
    /// Runs until there are enough answers for every planted fault, however slow the machine is.
    async fn record(cluster: &Cluster, alone: bool) -> Self {
        Self::record_after(cluster, alone, async {}).await
    }

    /// As [`Self::record`], but counts the answers only from the end of `event`, which happens under the load.
    pub async fn record_after(cluster: &Cluster, alone: bool, event: impl Future<Output = ()>) -> Self {
        let lossy =
            |url: String| Lossy { real: (url.clone(), Client::for_url(&url).unwrap()), writes: Cell::new(0) };
        let gateways: Vec<_> = cluster.local.urls().into_iter().map(lossy).collect();
        let options =
            Options { alone, ..Options::new(1, SETTINGS.dense_dims.into(), SETTINGS.token_dims.into()) };
        let (mut entries, searches) = (Vec::new(), Cell::new(0));
        let late_drafts = Cell::new(0);
        let enough = async {
            event.await;
            searches.set(0);
            while searches.get() < 800 || (alone && late_drafts.get() < 10) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        drive(&gateways, &options, enough, |entry| {
            searches.update(|count| count + u32::from(matches!(entry, Entry::Search(_))));
            if let Entry::Wrote { call: Call { outcome: Ok(saved), .. }, .. } = &entry {
                late_drafts.update(|count| count + saved.lost.len());
            }
            entries.push(entry);
        })
        .await;
        let history = Self { header: options.header(&gateways), entries };
        let report = history.judge(|_| {});
        assert!(report.passed(), "{report}");
        assert!((1..report.unknown_writes).contains(&report.unknown_writes_landed), "{report}");
        history
    }

    fn judge(&self, mut corrupt: impl FnMut(&mut Entry)) -> Report {
        let mut oracle = Oracle::new(self.header.clone());
        for mut entry in self.entries.iter().cloned() {
            corrupt(&mut entry);
            oracle.feed(entry);
        }
        oracle.finish()
    }

    #[track_caller]
    fn catches(&self, promise: Promise, evidence: &str, corrupt: impl FnMut(&mut Entry)) {
        let report = self.judge(corrupt);
        let caught =
            report.violations.iter().any(|it| it.promise == promise && it.evidence.contains(evidence));
        assert!(caught && !report.passed(), "{promise} ({evidence}) was not caught:\n{report}");
    }

    #[track_caller]
    fn catches_in_searches(
        &self,
        promise: Promise,
        evidence: &str,
        mut corrupt: impl FnMut(&mut Search, &mut SearchResponse),
    ) {
        self.catches(promise, evidence, |entry| {
            if let Entry::Search(search) = entry
                && let Ok(mut answer) = search.call.outcome.clone()
            {
                corrupt(search, &mut answer);
                if search.call.outcome.is_ok() {
                    search.call.outcome = Ok(answer);
                }
            }
        });
    }
}

fn original(search: &Search) -> Option<&Earlier> {
    match &search.kind {
        SearchKind::Repeat { original, .. } => Some(original),
        _ => None,
    }
}

fn scale_keyword_scores(answer: &mut SearchResponse, factor: f32) {
    answer.hits.iter_mut().filter_map(|hit| hit.scores.keyword.as_mut()).for_each(|score| *score *= factor);
}

#[tokio::test]
async fn a_fault_planted_for_each_promise_is_caught() {
    let history = History::record(&Cluster::start().await, true).await;
    saved(&history);
    intersection_and_seals(&history);
    seals_behind_another_fault(&history);
    one_commit(&history);
    sessions_and_staleness(&history);
    full(&history);
    repeatable(&history);
}

#[tokio::test]
async fn an_erasure_raises_no_alarm_and_hides_no_later_fault() {
    let cluster = Cluster::start().await;
    let client = Client::for_url(&cluster.local.urls()[0]).unwrap();
    let erase = async {
        sleep(Duration::from_secs(3)).await;
        client.erase().await.unwrap();
        while client.erasure().await.unwrap().phase == ErasurePhase::Deleting {
            sleep(Duration::from_millis(100)).await;
        }
        // Answers go unjudged for this long if it deleted the receipt of a write that was lost.
        sleep(Duration::from_secs(6)).await;
    };
    let history = History::record_after(&cluster, true, erase).await;
    let searches = history.entries.iter().filter_map(|entry| match entry {
        Entry::Search(search) => Some(search.call.sent),
        _ => None,
    });
    let late = searches.rev().nth(100).unwrap();
    history.catches_in_searches(Promise::OneCommit, "keyword score", |search, answer| {
        if search.call.sent > late {
            scale_keyword_scores(answer, 1.01);
        }
    });
    faults_that_no_erasure_explains(&history, late);
}

/// The erasure is made to delete until the end, so that it may excuse any answer.
fn faults_that_no_erasure_explains(history: &History, late: Moment) {
    let mut history = History { header: history.header.clone(), entries: history.entries.clone() };
    for entry in &mut history.entries {
        if let Entry::Erasure(poll) = entry {
            poll.is_deleting = true;
        }
    }
    history.catches(Promise::Saved, "the writes make", lose_a_put);
    history.catches_in_searches(Promise::OneCommit, "the writes make", |search, answer| {
        if let Some(hit) = answer.hits.last_mut().filter(|_| search.call.sent > late) {
            hit.revisions.dense.0 += 1;
        }
    });
}

/// The final audit finds a put gone.
fn lose_a_put(entry: &mut Entry) {
    if let Entry::Read(read) = entry
        && let (Ok(answer), 100..) = (&mut read.call.outcome, read.docs.len())
    {
        answer.documents[5] = HeldDocument { id: answer.documents[5].id.clone(), ..Default::default() };
    }
}

fn saved(history: &History) {
    history.catches(Promise::Saved, "its writer was not told", |entry| {
        if let Entry::Wrote { call: Call { outcome: Ok(saved), .. }, .. } = entry {
            (saved.superseded, saved.lost) = Default::default();
        }
    });
    history.catches(Promise::Saved, "the writes make", lose_a_put);
    // Only a part of a batch of unknown outcome was saved: it had one more op than the cluster shows.
    let landed = history.entries.iter().find_map(|entry| match entry {
        Entry::Landed { batch, .. } => Some(*batch),
        _ => None,
    });
    history.catches(Promise::Saved, "the writes make", |entry| match entry {
        Entry::Sending(name, batch) if Some(*name) == landed => {
            batch.changes.push(Change::Put(Doc(5), Revision(1 << 30), 0));
        }
        _ => {}
    });
    history.catches(Promise::Saved, "the writes make", |entry| {
        // Writes that were refused with a 4xx were saved all the same.
        if let Entry::Wrote { call, .. } = entry
            && matches!(call.outcome, Err(Failure::Unknown(_)))
        {
            call.outcome = Err(ApiError::new(ErrorCode::Overloaded, "busy").into());
        }
    });
    history.catches(Promise::Saved, "rejected", |entry| match entry {
        Entry::Read(read) if read.at.is_some() => {
            read.call.outcome = Err(ApiError::invalid("no such commit").into())
        }
        _ => {}
    });
}

/// An erasure may excuse an answer's first fault, but not a sealed filing further on.
fn seals_behind_another_fault(history: &History) {
    history.catches_in_searches(Promise::Sealed, "though sealed", |search, answer| {
        let Some(earlier) = original(search).map(|original| &original.hits) else { return };
        if !answer.hits.is_empty() && earlier.first().is_some_and(|first| first.id == answer.hits[0].id) {
            answer.hits = earlier.clone();
            answer.hits[0].scores.token = Some(1e9);
        }
    });
    history.catches(Promise::Sealed, "which is sealed", |entry| {
        if let Entry::Read(read) = entry
            && let Ok(answer) = &mut read.call.outcome
            && let [first, rest @ ..] = &mut answer.documents[..]
        {
            first.deleted_revision = Some(Revision(1 << 30));
            let held = rest.iter_mut().filter(|held| held.revision.is_some());
            held.for_each(|held| _ = held.text.get_or_insert_default());
        }
    });
}

fn intersection_and_seals(history: &History) {
    // A document is shown that the token index never got.
    history.catches(Promise::Intersection, "not every index holds it", |entry| match entry {
        Entry::Sending(_, batch) if batch.index == Index::Token => {
            batch.changes.retain(|it| it.doc().0 % 4 > 0)
        }
        _ => {}
    });
    // Documents are shown that the dense index has deleted.
    history.catches(Promise::Intersection, "", |entry| match entry {
        Entry::Sending(_, batch) if batch.index == Index::Dense => {
            batch.changes.extend((2..20).map(|doc| Change::Delete(Doc(doc), Revision(1 << 30))));
        }
        _ => {}
    });
    // An old commit still shows what has been sealed since.
    history.catches_in_searches(Promise::Sealed, "though sealed", |search, answer| {
        answer.hits = original(search).map_or(&answer.hits, |original| &original.hits).clone();
    });
    history.catches(Promise::Sealed, "which is sealed", |entry| {
        if let Entry::Read(read) = entry {
            let documents = read.call.outcome.iter_mut().flat_map(|answer| &mut answer.documents);
            documents
                .filter(|held| held.revision.is_some())
                .for_each(|held| _ = held.text.get_or_insert_default());
        }
    });
    history.catches_in_searches(Promise::Sealed, "left out", |_, answer| {
        answer.stages.token.left_out = Some(150)
    });
}

fn one_commit(history: &History) {
    // About what one document more in the statistics does.
    history.catches_in_searches(Promise::OneCommit, "keyword score", |_, answer| {
        scale_keyword_scores(answer, 1.001)
    });
    history.catches_in_searches(Promise::OneCommit, "token score", |_, answer| {
        answer.hits.iter_mut().filter_map(|hit| hit.scores.token.as_mut()).for_each(|score| *score += 0.1);
    });
    // The keyword stage reports an earlier answer's commit.
    let mut previous: Option<Stage> = None;
    history.catches_in_searches(Promise::OneCommit, "", |search, answer| {
        if search.kind == SearchKind::Newest {
            let stage = previous.replace(answer.stages.keyword).unwrap_or(answer.stages.keyword);
            answer.stages.keyword = Stage { staleness_ms: 1 << 20, ..stage };
            answer.staleness_ms = 1 << 20;
            answer.oldest_commit_time = answer.oldest_commit_time.min(stage.commit_time);
            (search.session, search.max_staleness_ms) = (Session::default(), None);
        }
    });
}

fn sessions_and_staleness(history: &History) {
    history.catches_in_searches(Promise::Sessions, "before the session", |search, answer| {
        if search.kind == SearchKind::Newest {
            answer.stages.dense.commit = Commit(search.session.0.dense.0.saturating_sub(1));
        }
    });
    history.catches_in_searches(Promise::Sessions, "came back", |search, answer| {
        answer.session = search.session
    });
    history.catches_in_searches(Promise::Staleness, "over the limit", |search, answer| {
        search.max_staleness_ms = Some(answer.staleness_ms / 2);
    });
    history.catches_in_searches(Promise::Staleness, "is reported as", |_, answer| {
        Index::ALL.into_iter().for_each(|index| answer.stages[index].staleness_ms /= 2);
        answer.staleness_ms /= 2;
    });
    history.catches_in_searches(Promise::Staleness, "its writers said", |_, answer| {
        answer.stages.keyword.source_time = Some(answer.stages.keyword.commit_time);
    });
    history.catches_in_searches(Promise::Staleness, "missing_since", |_, answer| {
        Index::ALL.into_iter().for_each(|index| answer.stages[index].missing_since = None);
    });
}

fn full(history: &History) {
    // The list is short, as when documents are dropped after the cut.
    history.catches_in_searches(Promise::Full, "candidates", |search, answer| {
        if search.kind == SearchKind::Newest {
            answer.hits.pop();
        }
    });
    // The list is as long as asked for, but without its best hit.
    history.catches_in_searches(Promise::Full, "is left out", |search, answer| {
        if search.kind == SearchKind::Newest && answer.hits.len() > 2 && answer.cursor.is_some() {
            answer.hits.remove(0);
            search.query.limit -= 1;
        }
    });
}

fn repeatable(history: &History) {
    // Within the formula's tolerance, but not the same bits.
    history.catches_in_searches(Promise::Repeatable, "", |search, answer| {
        if original(search).is_some() && search.query.tokens.is_some() {
            scale_keyword_scores(answer, 1.000_001);
        }
    });
    history.catches_in_searches(Promise::Repeatable, "twice", |search, answer| {
        if let SearchKind::Page(earlier) = &search.kind {
            answer.hits = earlier.hits.clone();
        }
    });
    history.catches_in_searches(Promise::Repeatable, "expired early", |search, _| {
        if original(search).is_some() && search.call.sent < Moment(50_000_000_000) {
            search.call.outcome = Err(ApiError::new(ErrorCode::ViewExpired, "gone").into());
        }
    });
}

#[tokio::test]
async fn beside_other_documents_scores_are_still_checked_and_nothing_is_left_behind() {
    let cluster = Cluster::start().await;
    cluster.load(&ranked(0..2000)).await;
    let history = History::record(&cluster, false).await;
    history.catches_in_searches(Promise::OneCommit, "keyword score", |_, answer| {
        scale_keyword_scores(answer, 1.01)
    });
    full(&history);
    let as_found = async || {
        let status = cluster.client.status().await.ok()?;
        status.indexes.values().all(|index| index.documents == 2000 && index.writers.is_empty()).then_some(())
    };
    crate::harness::eventually("only the others' documents are left", as_found).await;
}

#[tokio::test]
async fn the_command_saves_a_history_that_replays_to_the_same_report() {
    let (cluster, folder) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let check = async |arguments: &[&str]| {
        let mut command = Command::new(PROGRAM);
        command.args(["check", "--url", &cluster.url]).args(arguments).current_dir(&folder);
        let output = command.output().await.unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        (output.status.success(), text(output.stdout), text(output.stderr))
    };
    let (passed, report, _) = check(&["--duration=4s", "--history=whole"]).await;
    assert!(passed && report.contains("PASSED"), "{report}");
    assert!(cluster.client.status().await.unwrap().indexes.values().all(|index| index.writers.is_empty()));
    assert_eq!(check(&["--replay=whole"]).await.1, report);
    assert!(check(&["--replay=whole", "--max-gap=1ms"]).await.1.contains("searches stopped for"));

    let bytes = std::fs::read(folder.path().join("whole")).unwrap();
    std::fs::write(folder.path().join("cut"), &bytes[..bytes.len() * 9 / 10]).unwrap();
    let (passed, report, error) = check(&["--replay=cut"]).await;
    assert!(!passed && report.contains("ends before the final audit"), "{report}{error}");
    assert!(check(&["--replay", PROGRAM]).await.2.contains("not a history"));
}
