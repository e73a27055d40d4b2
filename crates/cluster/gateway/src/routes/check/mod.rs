//! Checking a draft's citations, quotations and pages.
//!
//! One view serves the whole draft. Cases are looked up and read as a search and `GET /v1/documents` do it, so one that
//! is sealed or withheld there is not found here, just as an invented one is not.

mod findings;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use serde_json::value::to_raw_value;
use tidemark_api::{ApiError, CheckRequest, CheckResponse, CheckedCitation, Hit, Session, Unchecked};
use tidemark_brief::{Draft, Shelf};
use tidemark_core::{
    DocKey, FieldRoles, Index, PerIndex, TextStamp, View,
    limits::{MAX_CANDIDATES, MAX_DRAFT_BYTES, MAX_DRAFT_CITATIONS},
};
use tidemark_env::Env;
use tidemark_wire::shard::{Case, Fetch, Fetched, GetDocument};
use tokio::time::Instant;

use findings::{Meant, Report, Tested};

use super::{
    reading::Reading,
    search::{cases_at, roles_at},
    shown::Citable,
};
use crate::{
    caller::Caller,
    error::check_at_most,
    gateway::Gateway,
    heavy::off_thread,
    ranking::timeout_of,
    seals::receipts::Issuer,
    services::Services,
    view::{Failure, Pin, Reader, Views, Wanted, stored_fields},
};

/// Enough to fill a round of calls, and few enough that searches take their turns between a long draft's.
const LOOK_UPS_AT_ONCE: usize = 32;
/// Each text may have 8 MiB.
const TEXTS_AT_ONCE: usize = 8;

struct Attempt<'a> {
    env: &'a Env,
    draft: &'a Arc<Draft>,
    pin: Pin<'a>,
    view: View,
    roles: Arc<FieldRoles>,
}

impl Gateway {
    pub async fn check(&self, caller: &Caller, request: CheckRequest) -> Result<CheckResponse, ApiError> {
        check_at_most("`text`", request.text.len(), MAX_DRAFT_BYTES, "bytes")?;
        let deadline = Instant::now() + timeout_of(request.timeout_ms())?;
        let _admitted = self.admit(caller)?;
        self.by_current_rules(request, |request| self.read_and_check(caller, request, deadline)).await
    }

    async fn read_and_check(
        &self,
        caller: &Caller,
        request: CheckRequest,
        deadline: Instant,
    ) -> Result<CheckResponse, ApiError> {
        let Services { views, ring, .. } = self.services()?;
        let read = move || {
            let sent = request.receipt.then(|| to_raw_value(&request).expect("a request is plain data"));
            (Draft::read(&request.text, MAX_DRAFT_CITATIONS), sent, request)
        };
        let (draft, sent, request) = off_thread(self.env(), deadline, read).await?;
        let draft = &Arc::new(draft.map_err(|error| ApiError::too_large(format!("`text` {error}")))?);
        let issuer = match sent {
            Some(sent) => Some(Issuer::until(ring, caller, deadline, request.max_staleness_ms, sent).await?),
            None => None,
        };
        let check = |reader, request| check(self.env(), reader, draft, request, deadline);
        // The answer is refused if the era changes meanwhile, so a receipt never claims a later one.
        let check = |reader| async move {
            let (era, max_staleness_ms) = (views.era(), request.max_staleness_ms);
            let answer = views.numbered(request, |request| check(reader, request)).await?;
            Ok(Citable { answer, era, max_staleness_ms })
        };
        let Citable { answer: (answer, cited), era, .. } =
            self.reading(caller, Reading::Filings, check).await?;
        match issuer {
            Some(issuer) => issuer.issue_for_check(self.env(), answer, &cited, era).await,
            None => Ok(answer),
        }
    }
}

/// What a check makes of a draft if the cluster has none of its cases.
pub(crate) fn findings_without_filings(draft: &Draft) -> (Vec<CheckedCitation>, Vec<Unchecked>) {
    let meant = Vec::from_iter(draft.citations.iter().map(|_| Meant::default()));
    let Report { citations, unchecked, .. } = Report::of(draft, &meant, &BTreeMap::new());
    (citations, unchecked)
}

/// The answer, and the filings that it names.
async fn check(
    env: &Env,
    reader: Reader<'_>,
    draft: &Arc<Draft>,
    request: CheckRequest,
    deadline: Instant,
) -> Result<(CheckResponse, Vec<Hit>), ApiError> {
    let wanted = Wanted {
        session: request.session.unwrap_or_default().0,
        at: request.at.map(|at| at.map(|&commit| Some(commit))).unwrap_or_default(),
        max_staleness_ms: request.max_staleness_ms,
        rules: Some(tidemark_core::Level::in_force()),
        ..Wanted::within(deadline.saturating_duration_since(Instant::now()))
    };
    reader.pinned(&wanted, |pin| attempt(env, reader.views, draft, pin)).await
}

async fn attempt(
    env: &Env,
    views: &Views,
    draft: &Arc<Draft>,
    pin: Pin<'_>,
) -> Result<(CheckResponse, Vec<Hit>), Failure> {
    let view = pin.view().await?;
    let (mut evidence, _) = pin.get_document(view, None, pin.gaps_wanted()).await?;
    // Neither a wait nor a refusal needs any look-up.
    pin.stages(&evidence, &Index::ALL).await?;
    let roles = roles_at(views, &pin).await?;
    let attempt = Attempt { env, draft, pin, view, roles };

    let (meant, left_out) = attempt.resolve().await?;
    let tested = attempt.test(&meant).await?;
    let draft = draft.clone();
    let report = move || Report::of(&draft, &meant, &tested);
    let Report { citations, unchecked, named } = off_thread(env, attempt.pin.wanted.deadline, report).await?;
    evidence.left_out = Some(left_out);
    let stages = attempt.pin.stages(&evidence, &Index::ALL).await?;
    views.note_answered(view.at);
    let staleness_ms = stages.values().map(|stage| stage.staleness_ms).fold(0, u64::max);
    let session = Session(view.at);
    let answer = CheckResponse { citations, unchecked, stages, staleness_ms, session, receipt: None };
    Ok((answer, named.into_values().map(hit).collect()))
}

fn hit(Fetched { id, revisions, stamp, first_stamp, fields, .. }: Fetched) -> Hit {
    let stamp = TextStamp { first: first_stamp, last: stamp };
    let (fields, scores) = (stored_fields(fields), PerIndex::default());
    Hit { id, score: 0.0, scores, revisions, fields, snippet: None, passages: None, reason: None, stamp }
}

impl Attempt<'_> {
    /// What each citation means, and how many cited filings each index lacks.
    async fn resolve(&self) -> Result<(Vec<Meant>, PerIndex<u32>), Failure> {
        let mut shelves = BTreeMap::<Shelf, Vec<usize>>::new();
        for (place, citation) in self.draft.citations.iter().enumerate() {
            citation.target.shelf().into_iter().for_each(|it| shelves.entry(it).or_default().push(place));
        }
        let each = stream::iter(shelves).map(|(shelf, places)| async move {
            let Some(query) = shelf.query() else { return Ok::<_, Failure>(Default::default()) };
            let found = cases_at(&self.pin, self.view, &self.roles, query, MAX_CANDIDATES as u32).await?;
            let draft = self.draft.clone();
            let choose = move || (findings::choose(&draft, &shelf, &found.cases, &places), found.left_out);
            Ok(off_thread(self.env, self.pin.wanted.deadline, choose).await?)
        });
        let mut meant = Vec::from_iter(self.draft.citations.iter().map(|_| Meant::default()));
        let mut left_out = PerIndex::<BTreeSet<DocKey>>::default();
        let mut each = each.buffered(LOOK_UPS_AT_ONCE);
        while let Some((chosen, lacked)) = each.try_next().await? {
            chosen.into_iter().for_each(|(place, own)| meant[place] = own);
            for (Case { key, .. }, lacking) in lacked {
                lacking.iter().filter(|it| *it.1).for_each(|(index, _)| _ = left_out[index].insert(key));
            }
        }
        Ok((meant, left_out.map(|keys| keys.len() as u32)))
    }

    /// Reads each filing once, and its text only if a quotation, a page or a name needs it.
    async fn test(&self, meant: &[Meant]) -> Result<BTreeMap<DocKey, Tested>, Failure> {
        let Self { pin, view, .. } = self;
        let (mut bare, mut read) = (BTreeSet::new(), BTreeMap::<DocKey, Vec<_>>::new());
        for (place, (citation, meant)) in self.draft.citations.iter().zip(meant).enumerate() {
            for candidate in &meant.candidates {
                match citation.pin.is_some() || !citation.quotations.is_empty() || meant.needs_caption() {
                    true => read.entry(candidate.key).or_default().push((place, candidate.citation.clone())),
                    false => _ = bare.insert(candidate.key),
                }
            }
        }
        bare.retain(|key| !read.contains_key(key));
        let fetched =
            pin.ask_by_key(bare.iter().copied(), |keys| Fetch { view: *view, keys, snippets: None });
        let fetched = bare.iter().zip(fetched.await?).filter_map(|(&key, it)| Some((key, Tested::bare(it?))));
        let mut tested = BTreeMap::from_iter(fetched);

        let each = stream::iter(read).map(|(key, citations)| async move {
            let call = GetDocument { view: *view, key: Some(key), gaps: pin.gaps_wanted() };
            let reply = pin.ask_in_turn(key.partition(pin.partitions()), call, true).await?;
            let Some((filing, text)) = reply.document else { return Ok::<_, Failure>(None) };
            let (draft, roles) = (self.draft.clone(), self.roles.clone());
            let test = move || Tested::of(filing, &text, &roles, &draft, &citations);
            let tested = off_thread(self.env, pin.wanted.deadline, test).await?;
            Ok(Some((key, tested.map_err(|error| ApiError::too_large(format!("`text` {error}")))?)))
        });
        let mut each = each.buffer_unordered(TEXTS_AT_ONCE);
        while let Some(one) = each.try_next().await? {
            tested.extend(one);
        }
        Ok(tested)
    }
}
