//! A chain of searches with `since` lists exactly what a model says is new.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_api::{ErrorCode, Op, SearchRequest, SearchResponse, Session, WarningCode};
use tidemark_check::Gateway;
use tidemark_core::{Commit, Commits, Index, PerIndex, Revision};
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_vector::Generation;
use tidemark_wire::{map::Role, shard::GetCodebook};
use tokio::time::{Instant, sleep};

use crate::{beyond_the_copies::force_recovery, support::*};

/// Enough for the dense index to train a codebook, and move every row to it.
const CROWD: u64 = 40_000;
/// The first filings, which the writers keep editing.
const EDITED: u64 = 60;

/// An edit can bring a filing into the search, or take it out.
fn matches(number: u64, revision: u64) -> bool {
    !(number + revision).is_multiple_of(3)
}

fn put(index: Index, number: u64, revision: u64) -> Op {
    let text = if matches(number, revision) { "qualified immunity" } else { "immunity is qualified" };
    match index {
        Index::Keyword => Op::put_text(filings::id(number), Revision(revision), text, None),
        _ => filings::put(index, number, revision),
    }
}

fn request(since: Session) -> SearchRequest {
    SearchRequest {
        text: Some("\"qualified immunity\"".into()),
        since: Some(since),
        ..SearchRequest::default()
    }
}

/// The commit and revision of each of a filing's puts and deletes, in the order in which they were sent.
#[derive(Default)]
struct Filing {
    puts: PerIndex<Vec<(Commit, u64)>>,
    sealed: u64,
}

impl Filing {
    /// The revision that each index holds and the commit that brought it, if the filing is eligible. Here a revision always
    /// has the same content, so only its first put is new.
    fn held(&self, at: Commits) -> Option<PerIndex<(Commit, u64)>> {
        let held = |index| {
            let puts: &Vec<(Commit, u64)> = &self.puts[index];
            let held = puts.iter().filter(|put| put.0 <= at[index]).max_by_key(|put| (put.1, Reverse(put.0)));
            held.copied().filter(|put| put.1 > self.sealed).ok_or(())
        };
        PerIndex::try_from_fn(held).ok()
    }
}

struct Run {
    cluster: Arc<Cluster>,
    clients: Vec<Client>,
    random: StdRng,
    model: BTreeMap<u64, Filing>,
    /// A write that was sent twice may also be in an earlier commit than its answer's, so no search goes between the two.
    repeated: Session,
    since: Session,
    /// The revisions with which the chain last listed each filing.
    reported: BTreeMap<String, PerIndex<u64>>,
}

impl Run {
    async fn write(&mut self, index: Index, ops: Vec<Op>) -> Commit {
        let client = self.clients.choose(&mut self.random).unwrap();
        let send = async || client.write(index, ops.clone().into()).await;
        if let Ok(saved) = send().await {
            return saved.commit;
        }
        let saved = within(seconds(120), send).await.unwrap();
        self.repeated = self.repeated.merge(saved.session);
        saved.commit
    }

    async fn put(&mut self, index: Index, puts: Vec<(u64, u64)>) {
        let ops = puts.iter().map(|&(number, revision)| put(index, number, revision)).collect();
        let commit = self.write(index, ops).await;
        for (number, revision) in puts {
            self.model.entry(number).or_default().puts[index].push((commit, revision));
        }
    }

    /// Each fleet is at a revision of its own, repeats itself, and is silent in some rounds.
    async fn edit(&mut self, round: u64) {
        for index in Index::ALL {
            let count = *[0, 3, 12].choose(&mut self.random).unwrap();
            let mut draw =
                || (self.random.random_range(0..EDITED), round / 6 + self.random.random_range(1..=3));
            let puts = Vec::from_iter((0..count).map(|_| draw()));
            let (number, revision) = draw();
            self.put(index, puts).await;
            if self.random.random_ratio(1, 3) {
                self.write(index, vec![Op::delete(filings::id(number), Revision(revision))]).await;
                let filing = self.model.entry(number).or_default();
                filing.sealed = filing.sealed.max(revision);
            }
        }
    }

    /// Each eligible match, with its revisions.
    fn expected(&self, at: Commits, since: Commits) -> BTreeMap<String, PerIndex<u64>> {
        let held = self.model.iter().filter_map(|(&number, filing)| Some((number, filing.held(at)?)));
        held.filter(|(number, held)| matches(*number, held.keyword.1))
            .filter(|(_, held)| held.iter().any(|(index, put)| put.0 > since[index]))
            .map(|(number, held)| (filings::id(number), held.map(|put| put.1)))
            .collect()
    }

    /// Pages through one search of the chain, on any gateways. Returns how many filings it listed.
    async fn follow(&mut self, limit: u64) -> usize {
        let request = SearchRequest { limit: Some(limit), total: true, ..request(self.since) };
        let first = self.search(SearchRequest { session: Some(self.repeated), ..request.clone() }).await;
        let mut listed = BTreeMap::new();
        let mut page = first.clone();
        loop {
            for hit in page.hits {
                assert_eq!(listed.insert(hit.id, hit.revisions.map(|revision| revision.0)), None);
            }
            let cursor @ Some(_) = page.cursor else { break };
            page = self.search(SearchRequest { cursor, ..request.clone() }).await;
        }
        assert_eq!(
            listed,
            self.expected(first.at(), self.since.0),
            "from {} to {}",
            self.since,
            first.session
        );
        assert_eq!(first.total, Some(listed.len() as u64));
        let count = listed.len();
        self.reported.extend(listed);
        for (id, revisions) in self.expected(first.at(), Commits::default()) {
            assert_eq!(self.reported.get(&id), Some(&revisions), "the chain missed {id}");
        }
        self.since = first.session;
        count
    }

    async fn search(&mut self, request: SearchRequest) -> SearchResponse {
        let client = self.clients.choose(&mut self.random).unwrap();
        within(seconds(40), async || client.search(request.clone()).await).await.unwrap()
    }

    async fn has_codebook(&self) -> bool {
        let shard = &self.cluster.with_role(Role::Shard)[0];
        // The first codebook gets another number whenever cells are added to it.
        for amendments in 0..8 {
            let request = GetCodebook { generation: Generation(amendments << 20 | 1) };
            if self
                .cluster
                .operator
                .call(shard, &request, Instant::now() + seconds(5))
                .await
                .unwrap()
                .is_some()
            {
                return true;
            }
        }
        false
    }
}

#[tokio::test(start_paused = true)]
async fn a_chain_equals_the_model_under_lagging_fleets_edits_seals_moves_and_kills() {
    let seed = std::env::var("SINCE_SEED").map_or(1, |seed| seed.parse().unwrap());
    let cluster = Cluster::start(seed, Shape::default()).await.unwrap();
    let mut run = Run {
        clients: cluster.clients(),
        cluster: cluster.clone(),
        random: StdRng::seed_from_u64(seed),
        model: BTreeMap::new(),
        repeated: Session::default(),
        since: Session::default(),
        reported: BTreeMap::new(),
    };
    let mut listed = 0;
    for round in 0..48 {
        // The crowd's vectors come early and are moved. Most never get a text, which keeps the run short.
        if round == 8 {
            assert!(!run.has_codebook().await);
            for numbers in Vec::from_iter(EDITED..CROWD).chunks(5000) {
                run.put(Index::Dense, numbers.iter().map(|&number| (number, 1)).collect()).await;
            }
        }
        for (index, first) in [(Index::Keyword, 10 * round + 20), (Index::Token, 10 * round)] {
            run.put(index, (first..first + 10).map(|number| (EDITED + number, 1)).collect()).await;
        }
        run.edit(round).await;
        if round % 3 == 1 {
            let node = cluster.all().choose(&mut run.random).unwrap().clone();
            if run.random.random() {
                cluster.kill(&node)
            } else {
                cluster.cut_power(&node)
            }
            cluster.boot(&node);
        }
        if round % 8 == 5 {
            let index = *Index::ALL.choose(&mut run.random).unwrap();
            let delay = seconds(run.random.random_range(0..3));
            cluster
                .with_role(Role::Shard)
                .iter()
                .for_each(|shard| cluster.delay_applying(shard, index, delay));
        }
        // One pause outlasts the time for which commits are kept.
        let pause_ms = if round == 40 { 90_000 } else { run.random.random_range(0..1500) };
        sleep(Duration::from_millis(pause_ms)).await;
        if round == 7 {
            cluster.until_healthy(seconds(60)).await.unwrap();
        }
        // The chain rests while the move begins, so some rows are both written and moved between two of its searches.
        if !(8..11).contains(&round) {
            listed += run.follow(4).await;
        }
    }
    cluster.until_healthy(seconds(60)).await.unwrap();
    assert!(run.has_codebook().await && listed > 300, "{listed} were listed");
    run.since = Session::default();
    run.follow(1000).await;
}

#[tokio::test(start_paused = true)]
async fn a_since_of_lost_commits_lists_every_match_and_one_that_is_yet_to_come_is_refused() {
    let (cluster, client) = loaded(Shape { gateways: 1, ..Shape::default() }).await;
    let everything = |since| SearchRequest { text: None, limit: Some(1000), ..request(since) };
    let search =
        async |since| within(seconds(60), async || client.search(everything(since)).await).await.unwrap();
    let kept = search(Session::default()).await;
    assert_eq!(kept.hits.len(), FILINGS.count());
    let future = Session(kept.session.0.map(|commit| Commit(commit.0 + 10_000)));
    assert_eq!(client.search(everything(future)).await.unwrap_err().code(), Some(ErrorCode::InvalidRequest));

    let logs = cluster.with_role(Role::Log);
    sleep(seconds(5)).await;
    cluster.kill(&logs[0]);
    sleep(seconds(10)).await;
    let lost = search(kept.session).await;
    for log in &logs[1..] {
        cluster.kill(log);
        cluster.bed.disk(log).restore(&Default::default());
    }
    cluster.boot(&logs[0]);
    force_recovery(&cluster, &logs[..1]).await;
    logs[1..].iter().for_each(|log| cluster.boot(log));
    cluster.until_healthy(seconds(90)).await.unwrap();
    write(&client, Index::Token, filings::put(Index::Token, 7, 2)).await.unwrap();
    sleep(seconds(2)).await;

    let after_kept = search(kept.session).await;
    assert_eq!(BTreeSet::from_iter(after_kept.hits.into_iter().map(|hit| hit.id)), [filings::id(7)].into());
    assert_eq!(after_kept.warnings, []);
    let after_lost = search(lost.session).await;
    assert_eq!(
        (after_lost.hits.len(), after_lost.warnings[0].code),
        (FILINGS.count(), WarningCode::UnknownSince)
    );
    assert_eq!(search(after_lost.session).await.hits, []);
}
