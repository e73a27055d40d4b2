//! The checks that need a cluster at rest: of abandoned sweeps, the erasure, what is withheld, each replica, and the export of seals.

use std::{collections::BTreeMap, time::Duration};

use tidemark_api::{ErasurePhase, ErrorCode, SealImport, SealQuery, SearchRequest, Session, WriteRequest};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Commit, Commits, Index, limits::MAX_BATCH_OPS};
use tokio::time::sleep;

use super::{
    Stories,
    admin::{request, withheld},
    history::{NEVER, Put, Rule, Tick, Word},
    oracle::{Case, Moment},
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

/// Which texts of a hidden filing are delivered to a cluster that imports the seals.
#[derive(Clone, Copy, Debug, PartialEq)]
enum HiddenTexts {
    /// Those in the public docket, which nothing but the imported facts can hide.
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
        for index in [Index::Dense, Index::Token] {
            let at = Some(self.write_nothing(index).await?);
            self.callers.insist(async |client| self.read_vectors(client, index, at).await).await?;
        }
        let file = self.export().await?;
        self.release_everything().await?;
        self.keep_one_replica().await;
        for (first, second) in answers.iter().zip(self.answers(&views).await?) {
            self.compare("a hold has changed with a decision, or with its replica", first, &second);
        }
        self.cluster.all().iter().for_each(|address| self.cluster.kill(address));
        let newest = answers.last().expect("the newest view is among them");
        for hidden_texts in [HiddenTexts::PublicOnly, HiddenTexts::All] {
            let refilled = self.refill(seed, &file, hidden_texts, newest).await?;
            self.compare(
                &format!("a cluster that imported the seals differs ({hidden_texts:?})"),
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
            let case = format!("{:?}", self.history.borrow().case(id));
            self.fail(format!("{fault}: {id} is {:?}, and then {:?}. {case}", first.get(id), second.get(id)));
        }
    }

    /// The cluster has to finish every sweep whose caller went away, unless its rule was lifted.
    async fn await_sweeps(&self) {
        let is_owed = |it: &Rule| it.swept == NEVER && it.stands_until == NEVER;
        if self.history.borrow().rules.iter().any(is_owed) {
            sleep(SWEEP_PATIENCE).await;
        }
        for rule in self.history.borrow_mut().rules.iter_mut().filter(|rule| is_owed(rule)) {
            rule.swept = self.tick();
        }
    }

    async fn check_erasure(&self, begun: Tick) -> anyhow::Result<()> {
        let has_finished = async || {
            let erasure =
                self.callers.any_client().call(|gateway| async move { gateway.erasure().await }).await;
            match erasure {
                Ok(erasure) if erasure.phase == ErasurePhase::Finished && erasure.withheld.is_some() => {
                    Ok(erasure)
                }
                erasure => Err(anyhow::anyhow!("the erasure did not finish: {erasure:?}")),
            }
        };
        let erasure = within(ERASURE_PATIENCE, has_finished).await?;
        self.cluster.until_healthy(RECOVERY_PATIENCE).await?;
        let history = self.history.borrow();
        let cases = history.cases();
        let when = Moment::at_any_commit(begun, self.tick());
        let left = cases.values().filter(|case| holds_withheld(case, when)).count() as u64;
        anyhow::ensure!(
            erasure.withheld >= Some(left),
            "{left} filings are withheld, and the erasure says {erasure:?}"
        );

        let puts = cases.values().flat_map(|case| case.filing.puts.iter().map(move |put| (put, case)));
        let erased =
            puts.filter(|(put, case)| put.settled() < begun && put.revision <= case.sealed_through(begun));
        // Few are sealed by a decision, so they get a sample of their own.
        let (decided, others): (Vec<_>, Vec<_>) =
            erased.partition(|(_, case)| case.filing.deletes.is_empty());
        for (put, case) in [self.sample(&decided), self.sample(&others)].concat() {
            Secret(put.number)
                .ensure_gone(&self.cluster)
                .map_err(|error| anyhow::anyhow!("an erasure left a trace: {error}. {case:?}"))?;
            trace::add("story puts found erased".into(), 1);
        }
        Ok(())
    }

    /// The list must have what is withheld and no more. No rule or erasure may have destroyed any of that.
    async fn release_everything(&self) -> Result<(), Failure> {
        let (least, asked) = (self.write_nothing(Index::Keyword).await?, self.tick());
        // A listing waits for the keyword index alone.
        self.search_all_written(everything()).await?;
        let listed = self.callers.insist(async |client| withheld(client, None).await).await?;
        let listed = Vec::from_iter(listed.into_iter().filter_map(|it| it.id));
        let when =
            Moment { most_commit: Commit::NEVER, ..Moment::at_any_commit(asked, self.tick()).at(least) };
        for (id, case) in self.history.borrow().cases() {
            let may_be_listed = held(&case).any(|put| case.may_be_withheld(put.revision, when));
            match listed.iter().any(|it| it == id) {
                true if !may_be_listed => {
                    self.fail(format!("a public filing is listed as withheld: {id}. {case:?}"))
                }
                false if holds_withheld(&case, when) => {
                    self.fail(format!("a withheld filing is not listed: {id}. {case:?}"))
                }
                _ => {}
            }
        }

        futures::future::try_join_all(listed.iter().map(|id| self.decide(id, Word::Whole))).await?;
        let shown = self.search_all_written(everything()).await?;
        for (id, case) in self.history.borrow().cases() {
            let sealed = case.may_be_sealed_through(NEVER);
            if held(&case).filter(|put| put.revision > sealed).count() == Index::ALL.len()
                && !shown.contains_key(id)
            {
                self.fail(format!("a filing that nobody has sealed can't be released: {id}. {case:?}"));
            }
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
    /// once an admin has released the `public` filings. Until then it may show no other put.
    async fn refill(
        &self,
        seed: u64,
        file: &[SealImport],
        hidden_texts: HiddenTexts,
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
                    let is_kept_back = hidden_texts == HiddenTexts::PublicOnly
                        && index == Index::Keyword
                        && put.docket != PUBLIC_DOCKET
                        && !public.contains_key(*id);
                    (!is_kept_back).then(|| put.op(id))
                };
                let ops = Vec::from_iter(self.history.borrow().cases().iter().filter_map(next_put));
                let stamp = Some(client.write(index, WriteRequest::default()).await?.commit);
                session =
                    session.merge(client.write(index, WriteRequest { stamp, ..ops.into() }).await?.session);
            }
            if round == import_after {
                for part in file.iter().cloned() {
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
            if !self.history.borrow().case(id).may_have_unseen_match() {
                let case = format!("{:?}", self.history.borrow().case(id));
                self.fail(format!("a cluster that imported the seals hides {id} for no new match. {case}"));
            }
            let looks = Vec::from_iter(withheld(&client, Some(id)).await?.into_iter().map(|it| it.look));
            let settle =
                client.call(|gateway| async move { gateway.settle(request(Word::Whole, looks)).await });
            session = session.merge(settle.await?.session);
            trace::add("story releases after an import".into(), 1);
        }
        let answer = client.search(SearchRequest { session: Some(session), ..everything() }).await;
        cluster.all().iter().for_each(|address| cluster.kill(address));
        Ok(shown(&answer?.hits, self.tick()))
    }
}

/// The put that each index holds in the end, unless it is sealed.
fn held<'a>(case: &Case<'a>) -> impl Iterator<Item = &'a Put> {
    Index::ALL.into_iter().filter_map(|index| case.puts(index).max_by_key(|put| put.version()))
}

/// Whether some index surely ends with a withheld put that it had by then.
fn holds_withheld(case: &Case, when: Moment) -> bool {
    let unsealed =
        |put: &&Put| put.first().saved < when.asked && put.revision > case.may_be_sealed_through(when.ended);
    held(case).filter(unsealed).any(|put| case.is_withheld(put.revision, when))
}
