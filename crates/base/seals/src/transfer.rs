//! Facts on their way from one cluster to another, in a seals file or an audit log.

use std::{fmt, str::FromStr, sync::Arc};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use tidemark_core::Commit;

use crate::{
    End, EndedOrder, EndedOrders, Fact, InvalidFact, OrderBook, Orders, Row, RulesVersion, StandingOrder,
    StandingOrders,
    earlier::{PastSeal, Reach},
};

/// A fact, and the cluster whose stamps and commits it names. Its text is one word, `FACT~CLUSTER`, with two
/// tildes for an uncorrected veil. A veil's recoveries come before its cluster: `FACT~1000500-2000900.CLUSTER`.
#[derive(Clone, Debug, PartialEq)]
pub struct ExportedFact {
    pub fact: Fact,
    /// Earlier releases did not name it.
    pub cluster: Option<u128>,
    /// It is a veil, and its cluster showed no correction of the filing.
    pub is_uncorrected: bool,
    /// It is a veil, and its history's keyword index had resumed at these commits. They tell that history from the others
    /// of its cluster. Earlier releases did not list them.
    pub recoveries: Option<Vec<Commit>>,
}

impl ExportedFact {
    pub fn new(fact: Fact, cluster: Option<u128>) -> Self {
        Self { fact, cluster, is_uncorrected: false, recoveries: None }
    }

    /// The fact as the cluster `importer` saves it. `is_kin` says that its stamps hold there.
    ///
    /// Another cluster may have stamped a revision's puts in any way, so there an uncorrected veil covers them all. Its own
    /// cluster keeps it as it was, or an import would hide a correction that came after the export.
    pub fn imported(self, importer: u128, is_kin: bool) -> Fact {
        match self.fact {
            Fact::Veil(veil) if self.is_uncorrected && self.cluster != Some(importer) => {
                Fact::Veil(veil.widened())
            }
            Fact::Veil(veil) if !is_kin => Fact::Veil(veil.unstamped()),
            fact => fact,
        }
    }
}

impl fmt::Display for ExportedFact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fact.fmt(f)?;
        let tildes = if self.is_uncorrected { "~~" } else { "~" };
        let Some(cluster) = self.cluster else { return Ok(()) };
        let listed =
            |commits: &Vec<Commit>| Vec::from_iter(commits.iter().map(|it| it.0.to_string())).join("-") + ".";
        let recoveries = self.recoveries.as_ref().map(listed).unwrap_or_default();
        write!(f, "{tildes}{recoveries}{cluster:032x}")
    }
}

impl FromStr for ExportedFact {
    type Err = InvalidFact;

    fn from_str(text: &str) -> Result<Self, InvalidFact> {
        if let Some((fact, cluster)) = text.split_once('~') {
            let is_uncorrected = cluster.starts_with('~');
            let cluster = cluster.strip_prefix('~').unwrap_or(cluster);
            let (recoveries, cluster) = match cluster.split_once('.') {
                Some((list, cluster)) => (Some(commits_in(list).ok_or(InvalidFact)?), cluster),
                None => (None, cluster),
            };
            let cluster = u128::from_str_radix(cluster, 16).ok().filter(|_| cluster.len() == 32);
            return Ok(Self {
                fact: fact.parse()?,
                cluster: Some(cluster.ok_or(InvalidFact)?),
                is_uncorrected,
                recoveries,
            });
        }
        let fact = match text.parse() {
            Ok(rule @ Fact::Standing(_)) => rule,
            _ => Fact::Ended(past_seal(text).ok_or(InvalidFact)?.into()),
        };
        if fact.is_lawful() { Ok(Self::new(fact, None)) } else { Err(InvalidFact) }
    }
}

fn commits_in(list: &str) -> Option<Vec<Commit>> {
    list.split_terminator('-').map(|number| number.parse().ok().map(Commit)).collect()
}

/// Reads a past seal as 0.3.0 exported it. Its audit log added the time of the sweep, and a commit after a dot.
fn past_seal(text: &str) -> Option<PastSeal> {
    let (text, commit) = match text.split_once('.') {
        Some((text, commit)) => (text, Some(Commit(commit.parse().ok()?))),
        None => (text, None),
    };
    let bytes = BASE64.decode(text).ok()?;
    let ((id, filter, through, ended), rest) = postcard::take_from_bytes(&bytes).ok()?;
    let swept_before = if rest.is_empty() { None } else { Some(postcard::from_bytes(rest).ok()?) };
    Some(PastSeal { id, filter, through, ended, swept_before, reach: Reach { commit, time: Some(ended) } })
}

impl EndedOrder {
    /// Whether a history that writers deliver again may have a revision which it covered. Nothing would hide that revision,
    /// so a cluster that is filled anew stays closed until they have caught up.
    pub fn may_cover_replays(&self) -> bool {
        self.end != End::Withdrawn
    }
}

impl EndedOrders {
    /// Whether one of them covered this row, if it is from before the order.
    pub fn may_cover_replayed(&self, row: &Row) -> bool {
        let covers = |order: &EndedOrder| order.may_cover_replays() && row.version.revision <= order.through;
        self.matching(row.fields).iter().any(|(order, _)| covers(order))
    }
}

impl OrderBook {
    /// How many orders have ended, and how many there are in all.
    pub fn counts(&self) -> (usize, usize) {
        (self.ended.len(), self.ended.len() + self.standing.len())
    }
}

impl Orders {
    /// A backup's orders, for judging its rows as a cluster does that has been given them.
    pub fn restored(mut standing: Vec<StandingOrder>, mut ended: Vec<EndedOrder>) -> Self {
        for order in &mut standing {
            order.is_swept_by_ancestor = order.swept_at.is_some();
        }
        standing.sort_by_key(|it| it.order.id);
        ended.sort_by_key(|it| it.id);
        let standing = Arc::new(StandingOrders::new(RulesVersion::default(), 0, standing));
        Self { standing, ended: Arc::new(EndedOrders::new(0, ended)) }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{DocKey, Revision};

    use super::*;
    use crate::Veil;

    #[test]
    fn a_word_that_is_cut_short_is_not_taken_for_another_clusters() {
        let fact = Fact::Veil(Veil::whole(DocKey::of("a"), Revision(3)));
        let two = vec![Commit(1_000_500), Commit(2_000_900)];
        for (is_uncorrected, recoveries) in
            [(false, None), (true, None), (false, Some(vec![])), (true, Some(two))]
        {
            let exported = ExportedFact { fact: fact.clone(), cluster: Some(7), is_uncorrected, recoveries };
            let text = exported.to_string();
            assert_eq!(text.parse(), Ok(exported));
            assert!((0..text.len()).all(|length| text[..length].parse::<ExportedFact>().is_err()));
        }
    }
}
