//! The checks that need a cluster at rest: of abandoned sweeps, the erasure, each replica, and the export of seals.

use std::{collections::BTreeMap, time::Duration};

use tidemark_api::{
    DoubtQuery, ErasurePhase, ErrorCode, Finding, ReadRequest, SealImport, SealQuery, SearchRequest, Session,
    SettleRequest, WriteRequest,
};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Commits, Index, limits::MAX_BATCH_OPS};
use tokio::time::sleep;

use super::{
    Stories,
    oracle::{Case, EVERY_REVISION, NEVER, Order, Tick},
    readers::{everything, shown},
    sights::{Hits, Shown},
    teller::PUBLIC_DOCKET,
};
use crate::{Client, Cluster, Secret, Shape, run::RECOVERY_PATIENCE, trace, within};

/// Gateways look for a stopped sweep every 3 s, and take it over at the second look.
const SWEEP_PATIENCE: Duration = Duration::from_secs(12);
const ERASURE_PATIENCE: Duration = Duration::from_secs(240);
/// The most holds, receipts or erased puts that one check looks at.
const SAMPLE: usize = 4;

/// Which texts of a wholly sealed filing are delivered to a cluster that imports the seals.
#[derive(Clone, Copy, Debug, PartialEq)]
enum SealedTexts {
    /// Those in the public docket, which nothing but the imported veils can hide.
    PublicOnly,
    /// As from writers that replay their whole history.
    All,
}

impl Stories {
    pub(super) async fn check_the_end(&self, seed: u64) -> Result<(), Failure> {
        self.await_sweeps().await;
        let erasure_begun = self.history.borrow().erasure_begun;
        if let Some(begun) = erasure_begun
            && let Err(error) = self.check_erasure(begun).await
        {
            self.fail(format!("{error:#}"));
        }
        self.callers.note_calm();
        if erasure_begun.is_some() {
            self.deliver_vectors_again().await?;
        }
        for index in Index::ALL {
            self.write_nothing(index).await?;
        }
        let mut views = self.sample(&self.holds.borrow());
        self.hold().await?;
        views.extend(self.holds.borrow().last());
        let answers = self.answers(&views).await?;
        let receipts = self.sample(&self.receipts.borrow());
        for receipt in receipts {
            self.callers.insist(async |client| self.open(client, receipt.clone()).await).await?;
        }
        self.check_vectors().await?;
        let file = self.export().await?;
        self.keep_one_replica().await;
        for (first, second) in answers.iter().zip(self.answers(&views).await?) {
            self.compare("replicas differ at one commit", first, &second);
        }
        self.cluster.all().iter().for_each(|address| self.cluster.kill(address));
        let newest = answers.last().expect("the newest view is among them");
        for sealed_texts in [SealedTexts::PublicOnly, SealedTexts::All] {
            let refilled = self.refill(seed, file.clone(), sealed_texts, newest).await?;
            self.compare(
                &format!("a cluster that imported the seals differs ({sealed_texts:?})"),
                newest,
                &refilled,
            );
        }
        Ok(())
    }

    fn sample<T: Clone>(&self, all: &[T]) -> Vec<T> {
        (0..SAMPLE.min(all.len())).filter_map(|_| self.callers.pick(all)).collect()
    }

    fn compare(&self, fault: &str, first: &Hits, second: &Hits) {
        let put = |hits: &Hits, id| hits.get(id).map(|shown: &Shown| (shown.number, shown.least_revision));
        if let Some(id) = first.keys().chain(second.keys()).find(|&id| put(first, id) != put(second, id)) {
            let case = format!("{:?}", self.history.borrow().cases()[id.as_str()]);
            self.fail(format!("{fault}: {id} is {:?}, and then {:?}. {case}", first.get(id), second.get(id)));
        }
    }

    /// The cluster has to finish every sweep whose caller went away, unless its rule was lifted.
    async fn await_sweeps(&self) {
        let is_owed =
            |it: &Order| it.swept == NEVER && (it.through != EVERY_REVISION || it.stands_until == NEVER);
        if self.history.borrow().orders.iter().any(is_owed) {
            sleep(SWEEP_PATIENCE).await;
        }
        for order in self.history.borrow_mut().orders.iter_mut().filter(|order| is_owed(order)) {
            order.swept = self.tick();
        }
    }

    async fn check_erasure(&self, begun: Tick) -> anyhow::Result<()> {
        let has_finished = async || match self
            .callers
            .any_client()
            .call(|gateway| async move { gateway.erasure().await })
            .await
        {
            Ok(erasure) if erasure.phase == ErasurePhase::Finished => Ok(erasure.spared),
            erasure => Err(anyhow::anyhow!("the erasure did not finish: {erasure:?}")),
        };
        let spared = within(ERASURE_PATIENCE, has_finished).await?;
        self.cluster.until_healthy(RECOVERY_PATIENCE).await?;
        let history = self.history.borrow();
        let cases = history.cases();
        let mut erased = Vec::new();
        for (id, case) in &cases {
            let is_spared = |put| spared.iter().any(|it| it == id) && case.may_follow_a_veil(put);
            let settled = case.filing.puts.iter().filter(|put| put.saved.max(put.settled) < begun);
            let sealed = settled.filter(|put| match put.index {
                Index::Keyword => case.is_sealed(put, begun),
                _ => put.revision <= case.vectors_sealed_through(begun) && !is_spared(put),
            });
            erased.extend(sealed.map(|put| (put, case)));
        }
        // Few vectors are sealed by a veil alone, so they get a sample of their own.
        let (veiled, others): (Vec<_>, Vec<_>) = erased.into_iter().partition(|(put, case)| {
            put.index != Index::Keyword && put.revision > case.may_be_deleted_through(begun)
        });
        for (put, case) in [self.sample(&veiled), self.sample(&others)].concat() {
            Secret(put.number)
                .ensure_gone(&self.cluster)
                .map_err(|error| anyhow::anyhow!("an erasure left a trace: {error}. {case:?}"))?;
            trace::add("story puts found erased".into(), 1);
        }
        Ok(())
    }

    /// A hold that an erasure has ended shows nothing.
    async fn answers(&self, views: &[Commits]) -> Result<Vec<Hits>, Failure> {
        let has_erased = self.history.borrow().erasure_begun.is_some();
        let mut answers = Vec::new();
        for &at in views {
            let search = async |client: &Client| match self.search(client, Some(at)).await {
                Err(failure) if has_erased && failure.code() == Some(ErrorCode::ViewExpired) => {
                    Ok(Hits::new())
                }
                outcome => outcome,
            };
            answers.push(self.callers.insist(search).await?);
        }
        Ok(answers)
    }

    async fn check_vectors(&self) -> Result<(), Failure> {
        let ids = self.history.borrow().filings.keys().cloned().collect();
        let request = ReadRequest { ids, session: Some(self.session.get()), ..ReadRequest::default() };
        for index in [Index::Dense, Index::Token] {
            let asked = self.tick();
            let answer =
                self.callers.insist(async |client| client.read(index, request.clone()).await).await?;
            let history = self.history.borrow();
            for (document, case) in answer.documents.iter().zip(history.cases().values()) {
                let is_sealed = case.has_met_a_rule(asked)
                    || document.revision.is_some_and(|it| it.0 <= case.vectors_sealed_through(asked));
                if is_sealed && (document.vector.is_some() || document.tokens.is_some()) {
                    self.fail(format!("a sealed vector can be read: {document:?}. {case:?}"));
                }
            }
        }
        Ok(())
    }

    /// Stops all but one replica of each partition. That one may be restarted, so that it answers from its disk.
    async fn keep_one_replica(&self) {
        let Ok(map) = self.cluster.map().await else { return };
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        for address in self.cluster.all() {
            if let Some(partition) = map.member(&address).and_then(|member| member.partition) {
                replicas.entry(partition).or_default().push(address);
            }
        }
        for shards in replicas.values() {
            let kept = self.callers.pick(shards).expect("it has a shard");
            shards.iter().filter(|&shard| *shard != kept).for_each(|shard| self.cluster.kill(shard));
            if self.callers.one_in(2) {
                self.cluster.cut_power(&kept);
                self.cluster.boot(&kept);
            }
        }
    }

    async fn export(&self) -> Result<Vec<SealImport>, Failure> {
        let mut file = Vec::new();
        let mut cursor = None;
        loop {
            let next_page = async |client: &Client| {
                let query = SealQuery { cursor: cursor.clone() };
                client.call(|gateway| async move { gateway.export_seals(query).await }).await
            };
            let page = self.callers.insist(next_page).await?;
            let deletes = page.seals.chunks(MAX_BATCH_OPS);
            file.extend(deletes.map(|seals| SealImport { seals: seals.into(), past_seals: Vec::new() }));
            file.push(SealImport { seals: Vec::new(), past_seals: page.past_seals });
            cursor = page.cursor;
            if cursor.is_none() {
                return Ok(file);
            }
        }
    }

    /// Delivers every history to a new cluster, which imports the seals in their midst or after them. Returns what that shows
    /// once an admin has settled the doubts of the `public` filings. Until then it may show no other put.
    async fn refill(
        &self,
        seed: u64,
        mut file: Vec<SealImport>,
        sealed_texts: SealedTexts,
        public: &Hits,
    ) -> Result<Hits, Failure> {
        let shape = Shape { voters: 1, replicas: 1, gateways: 1, ..Shape::default() };
        // The same seed would give it the old cluster's id.
        let cluster =
            Cluster::start(!seed, shape).await.map_err(|error| Failure::NotSent(error.to_string()))?;
        let client = cluster.clients().remove(0);
        let rounds =
            self.history.borrow().cases().values().map(|case| case.texts().count()).max().unwrap_or(1);
        let import_after = self.callers.draw(0..rounds as u64) as usize;
        let mut session = Session::default();
        for round in 0..rounds {
            for index in Index::ALL {
                let next_put = |(id, case): (&&str, &Case)| {
                    let put = case.puts(index).nth(round)?;
                    let is_kept_back = sealed_texts == SealedTexts::PublicOnly
                        && index == Index::Keyword
                        && put.docket != PUBLIC_DOCKET
                        && case.texts().all(|text| case.is_sealed(text, self.clock.get()));
                    (!is_kept_back).then(|| put.op(id))
                };
                let ops = Vec::from_iter(self.history.borrow().cases().iter().filter_map(next_put));
                let stamp = Some(client.write(index, WriteRequest::default()).await?.commit);
                session =
                    session.merge(client.write(index, WriteRequest { stamp, ..ops.into() }).await?.session);
            }
            if round == import_after {
                // The rules go last, as the command sends them.
                while let Some(part) = file.pop() {
                    client.call(|gateway| async move { gateway.import_seals(part).await }).await?;
                }
                client.call(|gateway| async move { gateway.finish_sweeps().await }).await?;
                trace::add("story imports of seals".into(), 1);
            }
        }
        let answer = client.search(SearchRequest { session: Some(session), ..everything() }).await?;
        let unsettled = shown(&answer.hits, self.tick());
        let mut expected = public.clone();
        expected.retain(|id, _| unsettled.contains_key(id));
        self.compare("a cluster that imported the seals shows too much", &expected, &unsettled);
        for id in public.keys().filter(|id| !unsettled.contains_key(*id)) {
            if !self.history.borrow().cases()[id.as_str()].has_match() {
                self.fail(format!(
                    "a cluster that imported the seals hides {id}, which matches none of them"
                ));
            }
            let query = DoubtQuery { id: Some(id.clone()), cursor: None };
            let settle = client.call(|gateway| async move {
                let looks =
                    Vec::from_iter(gateway.doubts(query).await?.filings.into_iter().map(|it| it.look));
                gateway.settle(SettleRequest { finding: Finding::Public, whole: false, looks }).await
            });
            session = session.merge(settle.await?.session);
            trace::add("story doubts settled after an import".into(), 1);
        }
        let answer = client.search(SearchRequest { session: Some(session), ..everything() }).await;
        cluster.all().iter().for_each(|address| cluster.kill(address));
        Ok(shown(&answer?.hits, self.tick()))
    }
}
