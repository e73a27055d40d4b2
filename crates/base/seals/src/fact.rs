//! Veils, orders and ends as text, for seals files and the audit log.

use std::{fmt, str::FromStr};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use serde::{Deserialize, Serialize};

use crate::{EndedOrder, StandingOrder, Veil, order::short_hash};

/// No text of an earlier release has a colon.
const PREFIX: &str = "f:";

/// Its text is one word: a prefix, and base64. That ends in a checksum, because a damaged fact would seal the wrong thing for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    Veil(Veil),
    Standing(StandingOrder),
    Ended(EndedOrder),
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("it was cut short or changed")]
pub struct InvalidFact;

impl Fact {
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
        let bytes = BASE64.decode(text.strip_prefix(PREFIX).ok_or(InvalidFact)?).map_err(|_| InvalidFact)?;
        match postcard::take_from_bytes::<(Self, [u8; 4])>(&bytes) {
            Ok(((fact, checksum), [])) if checksum == fact.checksum() => Ok(fact),
            _ => Err(InvalidFact),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{DocKey, Revision};

    use super::*;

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
