//! The form in which a veil is stored, sent and hashed.
//!
//! A veil whose drafts are unknown has the bytes that 0.4.0 gave it, so old logs, files and checksums still hold.

use std::{borrow::Cow, collections::BTreeSet};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{MatchedValues, Veil};
use crate::{Digest, DocKey, PutVersion};

#[derive(Serialize, Deserialize)]
struct Form<'a> {
    key: DocKey,
    version: PutVersion,
    matched: Cow<'a, MatchedValues>,
    earlier: Earlier<'a>,
}

/// The first two variants encode as `false` and `true` do.
#[derive(Serialize, Deserialize)]
enum Earlier<'a> {
    Covered,
    Spared,
    Listed { are_spared: bool, drafts: Cow<'a, BTreeSet<Digest>> },
}

impl Serialize for Veil {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let earlier = match (&self.drafts, self.spares_earlier) {
            (None, false) => Earlier::Covered,
            (None, true) => Earlier::Spared,
            (Some(drafts), are_spared) => Earlier::Listed { are_spared, drafts: Cow::Borrowed(drafts) },
        };
        Form { key: self.key, version: self.version, matched: Cow::Borrowed(&self.matched), earlier }
            .serialize(to)
    }
}

impl<'de> Deserialize<'de> for Veil {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Form { key, version, matched, earlier } = Form::deserialize(from)?;
        let (spares_earlier, drafts) = match earlier {
            Earlier::Covered => (false, None),
            Earlier::Spared => (true, None),
            Earlier::Listed { are_spared, drafts } => (are_spared, Some(drafts.into_owned())),
        };
        Ok(Self { key, version, matched: matched.into_owned(), spares_earlier, drafts })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Revision;

    #[test]
    fn a_veil_keeps_its_old_bytes_unless_it_lists_drafts() {
        for spares_earlier in [false, true] {
            let plain = Veil { spares_earlier, ..Veil::whole(DocKey::of("a"), Revision(2)) };
            let old = (plain.key, plain.version, &plain.matched, spares_earlier);
            assert_eq!(postcard::to_stdvec(&plain), postcard::to_stdvec(&old));
            for drafts in [None, Some(BTreeSet::new()), Some([Digest::of("draft", "{}")].into())] {
                let veil = Veil { drafts, ..plain.clone() };
                assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&veil).unwrap()), Ok(veil));
            }
        }
    }
}
