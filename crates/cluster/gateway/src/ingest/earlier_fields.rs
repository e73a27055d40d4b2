//! Finds every set of fields that a row has had since a patch began.
//!
//! A stamp says when a writer began, and not when its put landed, so only commits tell. Comparing the first with the newest is
//! not enough either, since a field may have been changed and set back. But a row's stamp rises with each put. So a row
//! that has one stamp at two commits was not written between them, and halving the span finds all its versions.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, DocKey, Index, PutStamp, Revision};
use tidemark_keyword::fields_of;
use tidemark_wire::shard::Standing;

use super::held::{LONGEST_WAIT, export};
use crate::{services::Services, view::Wanted};

/// A batch fails if one of its rows is written during the search, so that must be short. Looks that go together share a barrier.
const LOOKS_AT_ONCE: usize = 256;
/// These bring whole rows, usually of some kilobytes.
const EXPORTS_AT_ONCE: usize = 32;

/// What a row had before its present version.
pub enum Earlier {
    Fields(BTreeSet<String>),
    /// The index had another revision or none, or the commits have expired.
    Unknown,
}

type Version = (Option<Revision>, PutStamp);

fn version(standing: &Standing) -> Version {
    (standing.held.keyword, standing.stamps.keyword)
}

/// Some rows whose versions differ at its two ends.
struct Span {
    ends: [Commit; 2],
    rows: Vec<(DocKey, [Version; 2])>,
}

impl Span {
    /// A commit near its middle, if there is any between its ends. A log that restarts leaves out some numbers.
    fn middle(&self, services: &Services) -> Option<Commit> {
        let ([from, to], seen) = (self.ends.map(|it| it.0), services.views.barriers.seen());
        let mut between = (from.midpoint(to) + 1..to).chain((from + 1..=from.midpoint(to)).rev()).map(Commit);
        between.find(|&it| seen.as_ref().is_none_or(|seen| !seen.terms.is_lost(Index::Keyword, it)))
    }
}

/// Has an entry for each row that has been written since `first`, as clients count. `rows` are as they are at `now`.
/// `is_restamped` says whether a row's stamp is `first` or higher. Before level 8, only that tells once the commit has expired.
pub async fn since(
    services: &Services,
    first: Commit,
    now: Commit,
    rows: &[(DocKey, Standing)],
    is_restamped: &[bool],
) -> Result<BTreeMap<DocKey, Earlier>, ApiError> {
    let numbering = services.views.numbering();
    let at = numbering.inner(Index::Keyword, first);
    if numbering.outer(Index::Keyword, at) == first {
        // A late stamp that was counted back may be a number which the log left out.
        let skipped =
            services.views.barriers.seen().map(|seen| seen.terms.skipped.clone()).unwrap_or_default();
        let gap = skipped.iter().find(|(index, gap)| *index == Index::Keyword && gap.contains(&at));
        let at = gap.map_or(at, |(_, gap)| Commit(gap.start.0 - 1));
        let may_be_new = rows.iter().filter(|(_, now)| !(Commit(1)..=at).contains(&now.born.0.keyword));
        let rows = Vec::from_iter(may_be_new.map(|(key, now)| (*key, version(now))));
        match search(services, [at.min(now), now], rows).await {
            Err(error) if error.code == ErrorCode::ViewExpired => {}
            found => return found,
        }
    }
    let written = rows
        .iter()
        .zip(is_restamped)
        .filter(|((_, now), is_restamped)| **is_restamped || now.born.0.keyword > at);
    Ok(written.map(|((key, _), _)| (*key, Earlier::Unknown)).collect())
}

async fn search(
    services: &Services,
    ends: [Commit; 2],
    rows: Vec<(DocKey, Version)>,
) -> Result<BTreeMap<DocKey, Earlier>, ApiError> {
    let mut earlier = BTreeMap::new();
    if rows.is_empty() || ends[0] == ends[1] {
        return Ok(earlier);
    }
    let mut first = Span { ends, rows: Vec::new() };
    let versions = versions_at(services, ends[0], rows.iter().map(|row| row.0).collect()).await?;
    for ((key, now), then) in rows.into_iter().zip(versions) {
        if then.0 != now.0 {
            earlier.insert(key, Earlier::Unknown);
        } else if then != now {
            first.rows.push((key, [then, now]));
        }
    }
    let written = Vec::from_iter(first.rows.iter().map(|row| row.0));
    match fields_within(services, first).await {
        // A hold may keep the first commit, and none that follows.
        Err(error) if error.code == ErrorCode::ViewExpired => {
            earlier.extend(written.into_iter().map(|key| (key, Earlier::Unknown)))
        }
        found => earlier.extend(found?),
    }
    Ok(earlier)
}

async fn fields_within(services: &Services, whole: Span) -> Result<BTreeMap<DocKey, Earlier>, ApiError> {
    let (mut spans, mut shortest) = (vec![whole], Vec::new());
    while !spans.is_empty() {
        let mut longer = Vec::new();
        for span in spans.into_iter().filter(|span| !span.rows.is_empty()) {
            match span.middle(services) {
                Some(middle) => longer.push((span, middle)),
                None => shortest.push(span),
            }
        }
        let halves =
            stream::iter(longer).map(|(span, middle)| halve(services, span, middle)).buffered(LOOKS_AT_ONCE);
        spans = halves.try_concat().await?;
    }
    // A version's last commit is the start of a span that can't be halved.
    let mut found =
        stream::iter(shortest).map(|span| fields_at_start(services, span)).buffered(EXPORTS_AT_ONCE);
    let mut earlier = BTreeMap::new();
    while let Some(rows) = found.try_next().await? {
        for (key, fields) in rows {
            match (earlier.entry(key).or_insert(Earlier::Fields(BTreeSet::new())), fields) {
                (Earlier::Fields(all), Some(fields)) => drop(all.insert(fields)),
                (all, _) => *all = Earlier::Unknown,
            }
        }
    }
    Ok(earlier)
}

async fn halve(services: &Services, span: Span, middle: Commit) -> Result<Vec<Span>, ApiError> {
    let Span { ends: [from, to], rows } = span;
    let versions = versions_at(services, middle, rows.iter().map(|row| row.0).collect()).await?;
    let mut halves = [[from, middle], [middle, to]].map(|ends| Span { ends, rows: Vec::new() });
    for ((key, [first, last]), between) in rows.into_iter().zip(versions) {
        for (half, versions) in halves.iter_mut().zip([[first, between], [between, last]]) {
            half.rows.extend((versions[0] != versions[1]).then_some((key, versions)));
        }
    }
    Ok(halves.into())
}

fn wanting(commit: Commit) -> Wanted {
    let mut wanted = Wanted::for_write(LONGEST_WAIT);
    wanted.at.keyword = Some(commit);
    wanted
}

async fn versions_at(services: &Services, at: Commit, keys: Vec<DocKey>) -> Result<Vec<Version>, ApiError> {
    let (keys, wanted) = (&keys, wanting(at));
    let versions = services.views.pinned(&wanted, |pin| async move {
        Ok(pin.standings(pin.view().await?, keys.iter().copied()).await?.iter().map(version).collect())
    });
    versions.await
}

async fn fields_at_start(services: &Services, span: Span) -> Result<Vec<(DocKey, Option<String>)>, ApiError> {
    let mut keys = Vec::from_iter(span.rows.iter().map(|row| row.0));
    keys.sort_unstable();
    let (keys, at, wanted) = (&keys, span.ends[0], wanting(span.ends[0]));
    let fields = services.views.pinned(&wanted, |pin| async move {
        let (partition, mut found) = (|key: &DocKey| key.partition(pin.partitions()), Vec::new());
        for mut rest in keys.chunk_by(|one, other| partition(one) == partition(other)) {
            while !rest.is_empty() {
                let rows = export(&pin, Index::Keyword, at, rest.to_vec()).await?;
                found
                    .extend(rows.iter().map(|row| (row.key, fields_of(&row.content).ok().map(String::from))));
                rest = &rest[rows.len()..];
            }
        }
        Ok(found)
    });
    fields.await
}
