//! The kinds of directive: instructions to the shards that travel in a commit, beside its puts.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// A directive is its kind and then its body, in postcard. Logs keep them, so a new kind goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectiveKind {
    /// Changes how dense rows are filed and searched.
    Codebook,
    /// Only in logs of 0.3.0, where it marked a handover's batch.
    Handover,
    Waiver,
    /// Only in logs of 0.4.0. It put old rows again under newer rules for words, which the migration has done for all.
    ResplitOldest,
    Removals,
    /// No release has this or the next.
    Sixth,
    Seventh,
    /// Only in logs of 0.5.0, and ignored like [`Self::ResplitOldest`].
    ResplitNamed,
    /// The form that 0.5.0 gave the next.
    OneArrival,
    FirstArrivals,
    /// From level 8 on.
    Pasts,
}

impl DirectiveKind {
    pub fn encode(self, body: &impl Serialize) -> Bytes {
        postcard::to_stdvec(&(self, body)).expect("a directive is plain data").into()
    }

    /// Nothing, if the directive is malformed or of another kind.
    pub fn decode<T: DeserializeOwned>(self, directive: &[u8]) -> Option<T> {
        let (kind, body) = postcard::take_from_bytes::<Self>(directive).ok()?;
        (kind == self).then(|| postcard::from_bytes(body).ok())?
    }

    /// If a later program made the directive: the number of its kind, counted from 1.
    pub fn unknown(directive: &[u8]) -> Option<u32> {
        let number = postcard::from_bytes::<u32>(directive).ok()?;
        postcard::from_bytes::<Self>(directive).is_err().then_some(number.saturating_add(1))
    }
}

#[test]
fn released_kinds_keep_their_numbers() {
    use DirectiveKind::*;
    for (kind, number) in [
        (Codebook, 0),
        (Waiver, 2),
        (ResplitOldest, 3),
        (Removals, 4),
        (ResplitNamed, 7),
        (OneArrival, 8),
        (FirstArrivals, 9),
        (Pasts, 10),
    ] {
        assert_eq!(kind.encode(&5_u8), [number, 5][..]);
        assert_eq!([kind.decode(&[number, 5]), Handover.decode(&[number, 5])], [Some(5_u8), None]);
    }
    assert_eq!([10, 11].map(|number| DirectiveKind::unknown(&[number])), [None, Some(12)]);
}
