//! Doubts, releases, orders and ends as text, for seals files and the audit log.

use std::{fmt, str::FromStr};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, Digest, DocKey, Doubt, FilingFact, Filter, Revision, Scalar, Sealing, Settled, Veil,
    limits::{MAX_ID_BYTES, MAX_REVISION},
    short_hash,
};

use crate::{
    EndedOrder, RuleId, StandingOrder,
    earlier::{PastSeal, Reach},
};

/// No text of 0.3.0 or earlier has a colon.
const PREFIX: &str = "f:";

/// Its text is one word: a prefix, and base64. That ends in a checksum, because a damaged fact would seal the wrong thing for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    /// Only from 0.4.0 and 0.5.0.
    Veil(Veil),
    Standing(StandingOrder),
    Ended(EndedOrder),
    /// Only from 0.5.0.
    ExportedVeil(ExportedVeil),
    /// One that is open.
    Doubt(Doubt),
    /// A release, or any settlement of 0.5.0.
    FoundPublic(Settled),
    /// Only from 0.5.0.
    Note(Settled),
}

/// The rest of it is only there for the checksum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportedVeil {
    veil: Veil,
    shown: Option<Digest>,
    is_imported: bool,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("it was cut short or changed")]
pub struct InvalidFact;

impl Fact {
    /// What a keyword record carries for it, unless it is an order. It has no id, since no erasure would reach that.
    pub fn of_filing(&self) -> Option<FilingFact> {
        match self {
            Self::Veil(veil) | Self::ExportedVeil(ExportedVeil { veil, .. }) => {
                Some(Doubt::of_veil(veil).into())
            }
            Self::Doubt(doubt) => Some(Doubt { id: None, ..doubt.clone() }.into()),
            &Self::FoundPublic(settled) | &Self::Note(settled) => Some(settled.into()),
            Self::Standing(_) | Self::Ended(_) => None,
        }
    }

    /// Whether a cluster could have made it. A checksum shows only that it has not changed since someone wrote it.
    fn is_lawful(&self) -> bool {
        let is_revision = |revision: Revision| (1..=MAX_REVISION).contains(&revision.0);
        let is_for_seals = |filter: &Filter| {
            let mut values = filter.0.iter().flat_map(|(_, condition)| condition.scalars());
            !filter.is_only_for_searches()
                && !values.any(|it| matches!(it, Scalar::Float(it) if !it.is_finite()))
        };
        match self {
            Self::Veil(veil) | Self::ExportedVeil(ExportedVeil { veil, .. }) => {
                is_revision(veil.version.revision)
            }
            Self::Doubt(Doubt { key, id, through, if_sealed, .. }) => {
                let seals_its_filing = match if_sealed {
                    Sealing::Delete(revision) => is_revision(*revision),
                    Sealing::Veil(veil) => veil.key == *key && is_revision(veil.version.revision),
                };
                let has_its_id =
                    id.as_ref().is_none_or(|id| id.len() <= MAX_ID_BYTES && DocKey::of(id) == *key);
                is_revision(*through) && seals_its_filing && has_its_id
            }
            Self::FoundPublic(_) | Self::Note(_) => true,
            Self::Standing(StandingOrder { order, .. }) => {
                is_revision(order.extent.through())
                    && !order.filter.0.is_empty()
                    && is_for_seals(&order.filter)
                    && order.rule() == RuleId::of(&order.filter)
            }
            Self::Ended(EndedOrder { filter, through, .. }) => {
                let conditions = filter.lists().len() + filter.ranges().0.len();
                is_revision(*through) && conditions > 0 && is_for_seals(filter.ranges())
            }
        }
    }

    fn decode(base64: &str) -> Option<Self> {
        match postcard::take_from_bytes::<(Self, [u8; 4])>(&BASE64.decode(base64).ok()?) {
            Ok(((fact, checksum), [])) if checksum == fact.checksum() => Some(fact),
            _ => None,
        }
    }

    fn checksum(&self) -> [u8; 4] {
        (short_hash(self) as u32).to_le_bytes()
    }
}

impl fmt::Display for Fact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = postcard::to_stdvec(&(self, self.checksum())).expect("a fact is plain data");
        write!(f, "{PREFIX}{}", BASE64.encode(bytes))
    }
}

impl FromStr for Fact {
    type Err = InvalidFact;

    fn from_str(text: &str) -> Result<Self, InvalidFact> {
        let fact = match text.strip_prefix(PREFIX) {
            Some(rest) => without_cluster(rest).and_then(Self::decode),
            None => past_seal(text).map(|it| Self::Ended(it.into())),
        };
        fact.filter(Self::is_lawful).ok_or(InvalidFact)
    }
}

/// 0.5.0 added `~CLUSTER` to a fact. 0.4.0 put notes between the two, as in `~1000500-2000900.CLUSTER`.
fn without_cluster(text: &str) -> Option<&str> {
    let Some((fact, rest)) = text.split_once('~') else { return Some(text) };
    rest.rsplit(['~', '.']).next().filter(|cluster| cluster.len() == 32).map(|_| fact)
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

#[cfg(test)]
mod tests {
    use tidemark_core::{Condition, Timestamp};

    use super::*;
    use crate::{Extent, SealOrder};

    #[test]
    fn a_fact_that_no_cluster_could_make_is_refused_despite_its_checksum() {
        let order = |conditions: &[Condition], extent| {
            let filter = Filter(conditions.iter().map(|it| ("title".into(), it.clone())).collect());
            StandingOrder::foreign(SealOrder::new(filter.into(), extent, Timestamp(0), 7))
        };
        let is = |value| [Condition::AnyOf(vec![Scalar::Float(value)])];
        let reads = |fact: Fact| fact.to_string().parse::<Fact>().is_ok();
        let mut lawful = order(&is(1.5), Extent::Forever);
        assert!(reads(Fact::Ended(lawful.ended())) && reads(Fact::Standing(lawful.clone())));
        lawful.order.id.rule.0 += 1;
        assert!(!reads(Fact::Standing(lawful)));
        for unlawful in [
            order(&[], Extent::Forever),
            order(&[Condition::Words("roe".into())], Extent::Forever),
            order(&[Condition::Not(Filter::default())], Extent::Forever),
            order(&is(f64::NAN), Extent::Through(Revision(0))),
            order(&is(1.5), Extent::Through(Revision(MAX_REVISION + 1))),
        ] {
            assert!(!reads(Fact::Ended(unlawful.ended())) && !reads(Fact::Standing(unlawful)));
        }
        for revision in [0, MAX_REVISION + 1] {
            assert!(!reads(Fact::Veil(Veil::whole(DocKey::of("a"), Revision(revision)))));
        }
    }

    #[test]
    fn an_earlier_releases_word_is_read_unless_its_cluster_is_cut_short() {
        let fact = Fact::Veil(Veil::whole(DocKey::of("a"), Revision(3)));
        for between in ["~", "~~", "~.", "~~1000500-2000900."] {
            let text = format!("{fact}{between}{:032x}", 7);
            assert_eq!(text.parse().as_ref(), Ok(&fact));
            assert!((fact.to_string().len() + 1..text.len()).all(|end| text[..end].parse::<Fact>().is_err()));
        }
    }

    #[test]
    fn a_fact_reads_back_unless_it_is_cut_or_changed() {
        let fact = Fact::Veil(Veil::whole(DocKey::of("a"), Revision(3)));
        let text = fact.to_string();
        assert_eq!(text.parse(), Ok(fact));
        for place in 0..text.len() {
            let other = if &text[place..=place] == "A" { "B" } else { "A" };
            let changed = format!("{}{other}{}", &text[..place], &text[place + 1..]);
            assert_eq!(changed.parse::<Fact>(), Err(InvalidFact));
            assert_eq!(text[..place].parse::<Fact>(), Err(InvalidFact));
        }
    }
}
