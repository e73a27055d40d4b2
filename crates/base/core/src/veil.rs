//! Veils, by which 0.4.0 and 0.5.0 hid a filing that a seal by filter matched.
//!
//! Their logs, files and backups have them, and hashes cover their bytes. Each now [stands for a doubt](crate::Doubt::of_veil)
//! through its revision. A doubt also uses this form to name the text that was caught.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Digest, DocKey, PutVersion, Revision, ValueHash};

/// Part of the stored format.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Veil {
    pub key: DocKey,
    /// That of the keyword row that matched.
    pub version: PutVersion,
    /// The values by which it did.
    matched: Vec<ValueHash>,
    earlier: Earlier,
}

/// What it said of the filing's earlier puts. The first two variants encode as 0.4.0's `false` and `true` do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Earlier {
    Covered,
    Spared,
    Listed { are_spared: bool, texts: BTreeSet<Digest> },
}

impl Veil {
    pub fn whole(key: DocKey, revision: Revision) -> Self {
        Self { key, version: PutVersion::whole(revision), matched: Vec::new(), earlier: Earlier::Covered }
    }

    pub(crate) fn of_text(key: DocKey, revision: Revision, text: Digest) -> Self {
        Self {
            earlier: Earlier::Listed { are_spared: false, texts: [text].into() },
            ..Self::whole(key, revision)
        }
    }

    /// Those of its revision that it names.
    pub(crate) fn texts(&self) -> impl Iterator<Item = Digest> {
        let listed = if let Earlier::Listed { texts, .. } = &self.earlier { Some(texts) } else { None };
        listed.into_iter().flatten().copied()
    }

    /// Its size, in units of one delete.
    pub fn weight(&self) -> usize {
        2 + self.matched.len() + self.texts().count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_veil_of_0_4_0_is_read_and_keeps_its_bytes() {
        for spares_earlier in [false, true] {
            let (key, version) = (DocKey::of("a"), PutVersion::whole(Revision(2)));
            let old = postcard::to_stdvec(&(key, version, Vec::<ValueHash>::new(), spares_earlier)).unwrap();
            let veil: Veil = postcard::from_bytes(&old).unwrap();
            assert_eq!((veil.key, veil.version, postcard::to_stdvec(&veil).unwrap()), (key, version, old));
        }
    }
}
