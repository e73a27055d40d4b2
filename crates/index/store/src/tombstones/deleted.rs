//! One document's tombstones in all three indexes, and their form in a [file](super::file).
//!
//! | Bytes | Contents |
//! | --- | --- |
//! | 1 | The length of the next field, times 8, plus a bit for each index if the form is short |
//! | Up to 16 | The key less the one before it, big-endian |
//! | Short form: 1-8 | The one revision that those indexes deleted [long ago](LONG_AGO), as a varint |
//! | Long form | In postcard, a count, and each tombstone's index, flag, commit and revision |

use itertools::Itertools;
use smallvec::smallvec;
use tidemark_core::{Commit, Commits, DocKey, Index, Revision, limits::MAX_REVISION};

use crate::table::{Tombstone, Tombstones, add_tombstone};

/// Stands for any commit that every readable view includes.
const LONG_AGO: Commit = Commit(1);

#[derive(Clone, Debug, PartialEq)]
pub struct Deleted {
    pub key: DocKey,
    pub tombstones: Tombstones,
}

/// Unites sources that each ascend by key.
#[expect(clippy::result_large_err, reason = "`coalesce` hands back both items as its `Err`")]
pub fn united<'a>(
    sources: impl IntoIterator<Item = Box<dyn Iterator<Item = Deleted> + 'a>>,
) -> impl Iterator<Item = Deleted> {
    sources.into_iter().kmerge_by(|a, b| a.number() < b.number()).coalesce(|mut first, next| {
        if first.key != next.key {
            return Err((first, next));
        }
        next.tombstones.into_iter().for_each(|it| add_tombstone(&mut first.tombstones, it));
        Ok(first)
    })
}

fn long_ago(index: Index, revision: Revision) -> Tombstone {
    Tombstone { index, commit: LONG_AGO.into(), revision: revision.into(), held_nothing: false }
}

/// A seal for ever names the highest revision, and no delete names 0. So the first is written as the second.
fn swap_ends(revision: u64) -> u64 {
    match revision {
        0 => MAX_REVISION,
        MAX_REVISION => 0,
        other => other,
    }
}

fn append(value: &impl serde::Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("writing to memory cannot fail");
}

fn take<T: serde::de::DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

impl Deleted {
    pub fn one(key: DocKey, tombstone: Tombstone) -> Self {
        Self { key, tombstones: smallvec![tombstone] }
    }

    fn number(&self) -> u128 {
        u128::from_be_bytes(self.key.0)
    }

    /// Drops the tombstones that no view from `oldest` on needs.
    pub fn drop_superseded(&mut self, oldest: &Commits) {
        let all = std::mem::take(&mut self.tombstones).into_iter();
        self.tombstones.extend(all.coalesce(|earlier, later| {
            if later.supersedes(&earlier, oldest[later.index]) { Ok(later) } else { Err((earlier, later)) }
        }));
    }

    /// Keeps only the revision of what was deleted by `oldest`. See [`super::cooling`] for when that is safe.
    pub fn forget_commits(&mut self, oldest: &Commits) {
        let is_dated = |it: &Tombstone| it.commit.get() > LONG_AGO && it.commit.get() <= oldest[it.index];
        if self.tombstones.iter().any(is_dated) {
            for it in std::mem::take(&mut self.tombstones) {
                let kept = if is_dated(&it) { long_ago(it.index, it.revision.get()) } else { it };
                add_tombstone(&mut self.tombstones, kept);
            }
        }
    }

    /// `previous` must not be above its key.
    pub fn encode(&self, previous: DocKey, out: &mut Vec<u8>) {
        let step = self.number() - u128::from_be_bytes(previous.0);
        let length = 16 - step.leading_zeros() as usize / 8;
        let revision = self.tombstones[0].revision.get();
        let is_short = self.tombstones.iter().all(|it| *it == long_ago(it.index, revision));
        let indexes = self.tombstones.iter().fold(0, |bits, it| bits | u8::from(is_short) << it.index as u8);
        out.push((length as u8) << 3 | indexes);
        out.extend_from_slice(&step.to_be_bytes()[16 - length..]);
        if is_short {
            return append(&swap_ends(revision.0), out);
        }
        append(&self.tombstones.len(), out);
        self.tombstones.iter().for_each(|tombstone| append(tombstone, out));
    }

    /// Takes one from the start of `bytes`.
    pub fn decode(previous: DocKey, bytes: &mut &[u8]) -> Option<Self> {
        let head = *bytes.split_off_first()?;
        let length = usize::from(head >> 3);
        let mut step = [0; 16];
        step[16_usize.checked_sub(length)?..].copy_from_slice(bytes.split_off(..length)?);
        let key =
            DocKey(u128::from_be_bytes(previous.0).checked_add(u128::from_be_bytes(step))?.to_be_bytes());
        let tombstones = if head & 7 == 0 {
            (0..take::<usize>(bytes)?).map(|_| take(bytes)).collect::<Option<_>>()?
        } else {
            let revision = Revision(swap_ends(take(bytes).filter(|&it| it <= MAX_REVISION)?));
            let indexes = Index::ALL.into_iter().filter(|&index| head >> index as u8 & 1 == 1);
            indexes.map(|index| long_ago(index, revision)).collect()
        };
        Some(Self { key, tombstones })
    }
}
