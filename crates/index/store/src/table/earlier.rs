//! A document's superseded versions.

use std::{fmt, ops::Range};

use smallvec::SmallVec;
use tidemark_core::{Index, PerIndex};

use super::{Version, document::PACKED_PAST};

/// Past this many, each index has a list of its own, so that an edit does not move the others' versions.
const MOST_TOGETHER: usize = 24;

/// Each index's are in the order of their births.
pub(super) enum Earlier {
    /// By index, with how many each has.
    Together(SmallVec<[Version; PACKED_PAST]>, PerIndex<u8>),
    Apart(PerIndex<Vec<Version>>),
}

impl Default for Earlier {
    #[inline]
    fn default() -> Self {
        Self::Together(SmallVec::new(), PerIndex::default())
    }
}

#[inline]
fn places(counts: &PerIndex<u8>, index: Index) -> Range<usize> {
    let start = match index {
        Index::Keyword => 0,
        Index::Dense => counts.keyword,
        Index::Token => counts.keyword + counts.dense,
    };
    start.into()..(start + counts[index]).into()
}

/// As [`slice::partition_point`]. What is sought is mostly recent, and each step into a long history misses the cache. So this
/// starts from the end, in ever longer strides.
#[inline]
pub(super) fn count_while(versions: &[Version], is_before: impl Fn(&Version) -> bool) -> usize {
    let (mut end, mut stride) = (versions.len(), 1);
    while end > stride && !is_before(&versions[end - stride]) {
        (end, stride) = (end - stride, 4 * stride);
    }
    let start = end.saturating_sub(stride);
    start + versions[start..end].partition_point(is_before)
}

impl Earlier {
    #[inline]
    pub fn of(&self, index: Index) -> &[Version] {
        match self {
            Self::Together(all, counts) => &all[places(counts, index)],
            Self::Apart(lists) => &lists[index],
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        match self {
            Self::Together(all, _) => all.len(),
            Self::Apart(lists) => lists.values().map(Vec::len).sum(),
        }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (Index, &Version)> {
        Index::ALL.into_iter().flat_map(|index| self.of(index).iter().map(move |version| (index, version)))
    }

    #[inline]
    pub fn of_mut(&mut self, index: Index) -> &mut [Version] {
        match self {
            Self::Together(all, counts) => &mut all[places(counts, index)],
            Self::Apart(lists) => &mut lists[index],
        }
    }

    /// In any order, though the latest is quickest.
    #[inline]
    pub fn insert(&mut self, index: Index, version: Version) {
        let own = self.of(index);
        let place = match own.last() {
            Some(last) if last.born() >= version.born() => {
                own.partition_point(|it| it.born() < version.born())
            }
            _ => own.len(),
        };
        match self {
            Self::Together(all, counts) if all.len() < MOST_TOGETHER => {
                all.insert(places(counts, index).start + place, version);
                counts[index] += 1;
            }
            Self::Together(all, counts) => {
                let mut all = std::mem::take(all).into_iter();
                let mut lists = PerIndex::<Vec<Version>>::default();
                Index::ALL
                    .into_iter()
                    .for_each(|own| lists[own].extend(all.by_ref().take(counts[own].into())));
                lists[index].insert(place, version);
                *self = Self::Apart(lists);
            }
            Self::Apart(lists) => lists[index].insert(place, version),
        }
    }

    /// Takes places among the index's own.
    pub fn remove(&mut self, index: Index, removed: Range<usize>) {
        match self {
            _ if removed.is_empty() => {}
            Self::Together(all, counts) => {
                let start = places(counts, index).start;
                all.drain(start + removed.start..start + removed.end);
                counts[index] -= removed.len() as u8;
                if all.len() < all.capacity() / 4 {
                    all.shrink_to_fit();
                }
            }
            Self::Apart(lists) => {
                let own = &mut lists[index];
                own.drain(removed);
                if own.len() < own.capacity() / 4 {
                    own.shrink_to_fit();
                }
            }
        }
    }
}

impl fmt::Debug for Earlier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tidemark_core::Commit;

    use super::*;

    #[test]
    fn it_has_what_a_sorted_list_would_however_long_it_gets() {
        let (random, mut were_apart) = (&mut StdRng::seed_from_u64(1), false);
        for _ in 0..50 {
            let (mut earlier, mut plain) = (Earlier::default(), Vec::new());
            for _ in 0..100 {
                let (index, born) =
                    (Index::ALL[random.random_range(0..3)], Commit(random.random_range(1..900)));
                if random.random_ratio(5, 6) {
                    earlier.insert(index, Version::from_numbers(born, [1; 4]));
                    plain.push((index, born));
                    plain.sort();
                } else {
                    let (first, count) = (plain.partition_point(|it| it.0 < index), earlier.of(index).len());
                    earlier.remove(index, count / 3..count / 2);
                    plain.drain(first + count / 3..first + count / 2);
                }
                assert_eq!(Vec::from_iter(earlier.iter().map(|(index, it)| (index, it.born()))), plain);
                assert_eq!(earlier.len(), plain.len());
                were_apart |= matches!(earlier, Earlier::Apart(_));
            }
        }
        assert!(were_apart);
    }
}
