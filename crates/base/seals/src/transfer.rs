//! Facts on their way from one cluster to another, in a seals file or an audit log.

use std::{fmt, str::FromStr};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use tidemark_core::Commit;

use crate::{
    Fact, InvalidFact,
    earlier::{PastSeal, Reach},
};

/// A fact, and the cluster whose stamps and commits it names. Its text is one word, `FACT~CLUSTER`.
#[derive(Clone, Debug, PartialEq)]
pub struct ExportedFact {
    pub fact: Fact,
    /// Earlier releases did not name it.
    pub cluster: Option<u128>,
}

impl ExportedFact {
    pub fn new(fact: Fact, cluster: Option<u128>) -> Self {
        Self { fact, cluster }
    }
}

impl fmt::Display for ExportedFact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fact.fmt(f)?;
        self.cluster.map_or(Ok(()), |cluster| write!(f, "~{cluster:032x}"))
    }
}

impl FromStr for ExportedFact {
    type Err = InvalidFact;

    fn from_str(text: &str) -> Result<Self, InvalidFact> {
        if let Some((fact, rest)) = text.split_once('~') {
            // 0.4.0 put notes before a veil's cluster, as in `~1000500-2000900.CLUSTER`.
            let cluster = rest.rsplit(['~', '.']).next().filter(|it| it.len() == 32);
            let cluster = cluster.and_then(|it| u128::from_str_radix(it, 16).ok()).ok_or(InvalidFact)?;
            return Ok(Self::new(fact.parse()?, Some(cluster)));
        }
        let fact = match text.parse() {
            Ok(fact @ (Fact::Standing(_) | Fact::Doubt(_))) => fact,
            _ => Fact::Ended(past_seal(text).ok_or(InvalidFact)?.into()),
        };
        if fact.is_lawful() { Ok(Self::new(fact, None)) } else { Err(InvalidFact) }
    }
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
    use tidemark_core::{DocKey, Revision, Veil};

    use super::*;

    #[test]
    fn a_word_that_is_cut_short_is_not_taken_for_another_clusters() {
        let fact = Fact::Veil(Veil::whole(DocKey::of("a"), Revision(3)));
        let exported = ExportedFact::new(fact, Some(7));
        for between in ["~", "~~", "~.", "~~1000500-2000900."] {
            let text = exported.to_string().replace('~', between);
            assert_eq!(text.parse().as_ref(), Ok(&exported));
            assert!((0..text.len()).all(|length| text[..length].parse::<ExportedFact>().is_err()));
        }
    }
}
