//! The *stems*: the commonest beginnings of words, whose documents are counted as writes arrive.
//!
//! A root's frequency is not the sum of its words', because a document may have several of them. Counting it from the
//! postings takes a third of a search with connectors, and nearly all of that is for roots that are stems.

use std::{cmp::Reverse, hint::select_unpredictable, sync::Arc};

use foldhash::HashMap;

use super::{LOT_ROWS, RowBits};
use crate::{
    KeywordSegment,
    content::code_book::BOOK,
    head::{first_bytes, head_of, length_of},
    wide::wide,
};

/// A stem's place among all, in the order of their spellings. 0 is none.
pub(super) type StemId = u16;

/// A root has two bytes at least. A longer one than this has few words, and leaves no room for its id in a slot.
const LENGTHS: std::ops::RangeInclusive<usize> = 2..=14;
/// A rarer root is counted from its postings in some tens of microseconds.
const STEM_ONE_IN: u64 = 1024;
const MOST_STEMS: usize = 1 << 15;
const ID_SHIFT: usize = 8 * *LENGTHS.end();

/// Every beginning of a stem is a stem too, its *parent* if it is one byte shorter.
pub(super) struct Stems {
    /// A hash table of spellings, each with its id above it. At most half are taken.
    slots: Box<[u128]>,
    /// By id.
    spellings: Vec<u128>,
    parents: Vec<StemId>,
    /// The longest stem of each word in the book of codes.
    of_book: Vec<StemId>,
    /// A root with this many documents would have been chosen.
    pub certain_documents: u64,
}

impl Stems {
    /// Goes by the postings of each beginning's words, so it reads only the dictionaries.
    pub fn choose(segments: &[&KeywordSegment]) -> Self {
        let mut postings = HashMap::<u128, u64>::default();
        for segment in segments {
            let least = u64::from(segment.rows()) / (2 * STEM_ONE_IN);
            // For each beginning of the last word, by length: the postings so far.
            let (mut last, mut sums) = (0, [0; *LENGTHS.end() + 1]);
            let words = segment.heads().map(|(head, list)| (head, list.count() as u64));
            for (head, count) in words.chain([(0, 0)]) {
                let shared = (head ^ last).trailing_zeros() as usize / 8;
                for length in LENGTHS.filter(|&length| length > shared && length <= length_of(last)) {
                    let sum = std::mem::take(&mut sums[length]);
                    if sum > least {
                        *postings.entry(first_bytes(last, length)).or_default() += sum;
                    }
                }
                sums.iter_mut().take(length_of(head) + 1).for_each(|sum| *sum += count);
                last = head;
            }
        }
        let least = segments.iter().map(|segment| u64::from(segment.rows())).sum::<u64>() / STEM_ONE_IN;
        let mut chosen = Vec::from_iter(postings.into_iter().filter(|&(_, sum)| sum > least));
        // A parent has no fewer postings than its child, and is the lesser number.
        chosen.sort_unstable_by_key(|&(spelling, sum)| (Reverse(sum), spelling));
        let left_out = chosen.get(MOST_STEMS - 1).map_or(least, |&(_, sum)| sum);
        chosen.truncate(MOST_STEMS - 1);

        let mut spellings = Vec::from_iter([0].into_iter().chain(chosen.iter().map(|it| it.0)));
        spellings.sort_unstable_by_key(|spelling| spelling.swap_bytes());
        let id =
            |spelling: u128| spellings.partition_point(|other| other.swap_bytes() < spelling.swap_bytes());
        let parent = |&own: &u128| match length_of(own) {
            length if length > *LENGTHS.start() => id(first_bytes(own, length - 1)) as StemId,
            _ => 0,
        };
        let mut stems = Self {
            slots: vec![0; (2 * chosen.len() + 2).next_power_of_two()].into(),
            parents: spellings.iter().map(parent).collect(),
            spellings: Vec::new(),
            of_book: Vec::new(),
            certain_documents: 2 * left_out + 1,
        };
        // The commonest get the first slots that they try.
        for (spelling, _) in chosen {
            let slot = stems.slot(spelling);
            stems.slots[slot] = (id(spelling) as u128) << ID_SHIFT | spelling;
        }
        let longest = |number| {
            let word = BOOK.words.get(number as u16);
            (0..=length_of(word))
                .rev()
                .find_map(|length| stems.find(&word.to_le_bytes()[..length]))
                .unwrap_or(0)
        };
        let of_book = (0..BOOK.words.len()).map(longest).collect();
        Self { spellings, of_book, ..stems }
    }

    /// One more than the last id.
    pub fn len(&self) -> usize {
        self.spellings.len()
    }

    pub fn spelling(&self, id: StemId) -> Vec<u8> {
        let spelling = self.spellings[usize::from(id)];
        spelling.to_le_bytes()[..length_of(spelling)].to_vec()
    }

    pub fn could_have(root: &[u8]) -> bool {
        LENGTHS.contains(&root.len())
    }

    pub fn find(&self, root: &[u8]) -> Option<StemId> {
        let id = Self::could_have(root).then(|| (self.slots[self.slot(head_of(root))] >> ID_SHIFT) as StemId);
        id.filter(|&id| id != 0)
    }

    #[inline(always)]
    fn home(&self, spelling: u128) -> usize {
        let mixed =
            (spelling as u64 ^ ((spelling >> 64) as u64).rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed >> (self.slots.len().leading_zeros() + 1)) as usize
    }

    /// The spelling's slot, or the free one that it would take.
    #[inline(always)]
    fn slot(&self, spelling: u128) -> usize {
        let mut slot = self.home(spelling);
        while self.slots[slot] != 0 && first_bytes(self.slots[slot], *LENGTHS.end()) != spelling {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        slot
    }

    /// The longest stem that a word begins with, for words that come in order. `passed` starts at 0.
    #[inline(always)]
    fn longest_in_next(&self, head: u128, passed: &mut usize) -> StemId {
        let later = self.spellings[*passed + 1..].iter();
        *passed += later.take_while(|own| own.swap_bytes() <= head.swap_bytes()).count();
        let shared = (self.spellings[*passed] ^ head).trailing_zeros() as usize / 8;
        let mut id = *passed;
        while length_of(self.spellings[id]) > shared {
            id = self.parents[id].into();
        }
        id as StemId
    }

    /// Gives each of some words' rows the longest stem that the word begins with, if any.
    ///
    /// For most of a text's words that is the word itself. The others wait for the next pass, with the next slot or
    /// without their last byte, so that no branch depends on a single word.
    fn add_longest(&self, mut words: &mut [Sought], rows: &mut [RowBits]) {
        while !words.is_empty() {
            let mut kept = 0;
            for place in 0..words.len() {
                let sought = words[place];
                let stored = self.slots[sought.slot as usize];
                let is_found = first_bytes(stored, *LENGTHS.end()) == sought.word;
                rows[(stored >> ID_SHIFT) as usize] |= RowBits::from(is_found) << sought.row;
                words[kept] = sought;
                kept += usize::from(!is_found);
            }
            (words, kept) = (&mut words[..kept], 0);
            for place in 0..words.len() {
                let Sought { word, slot, row } = words[place];
                let shorter = first_bytes(word, length_of(word).saturating_sub(1));
                let next = (word, (slot as usize + 1) & (self.slots.len() - 1));
                let is_free = self.slots[slot as usize] == 0;
                let (word, slot) = select_unpredictable(is_free, (shorter, self.home(shorter)), next);
                tidemark_segment::prefetch(&self.slots[slot]);
                words[kept] = Sought { word, slot: slot as u32, row };
                kept += usize::from(length_of(word) >= *LENGTHS.start());
            }
            words = &mut words[..kept];
        }
    }
}

/// The start of a word whose stem is being looked for, the slot to try next, and the word's row in its lot.
#[derive(Clone, Copy)]
struct Sought {
    word: u128,
    slot: u32,
    row: u32,
}

/// The documents that some stems gain. The ids ascend.
#[derive(Clone)]
pub(super) struct Gains {
    pub ids: Box<[StemId]>,
    pub documents: Box<[i32]>,
}

/// What one commit does to some stems.
#[derive(Clone)]
pub(super) struct StemChange {
    pub stems: Arc<Stems>,
    pub gains: Vec<Gains>,
}

impl StemChange {
    /// As [`super::Change::of_births`].
    pub fn of_births(
        stems: &Arc<Stems>,
        segment: &KeywordSegment,
        commits: usize,
        commit_of: impl Fn(u32) -> usize,
    ) -> Vec<Self> {
        // Each row's words, as their longest stems. A row has room for as many as it is long.
        let mut starts = vec![0];
        (0..segment.rows()).for_each(|row| starts.push(starts[row as usize] + segment.length(row) as usize));
        let (mut ids, mut ends) = (vec![0; segment.lengths.total() as usize], starts.clone());
        let mut passed = 0;
        for (head, list) in segment.heads() {
            let id = stems.longest_in_next(head, &mut passed);
            list.for_each(|_, row| {
                ids[ends[row as usize]] = id;
                ends[row as usize] += 1;
            });
        }
        let mut rows = vec![Vec::new(); commits];
        (0..segment.rows()).for_each(|row| rows[commit_of(row)].push(row as usize));
        let mut counter = StemCounter::new(stems);
        let of_commit = |rows: Vec<usize>| {
            for lot in rows.chunks(LOT_ROWS) {
                for (place, &row) in lot.iter().enumerate() {
                    ids[starts[row]..ends[row]]
                        .iter()
                        .for_each(|&id| counter.rows[usize::from(id)] |= 1 << place);
                }
                counter.end_lot(1);
            }
            Self {
                stems: stems.clone(),
                gains: Vec::from_iter((!rows.is_empty()).then(|| counter.take_gains())),
            }
        };
        rows.into_iter().map(of_commit).collect()
    }
}

/// Counts each stem once for each row that has it.
///
/// Rows are taken a lot at a time. A word sets its row's bit only in its longest stem. One pass then hands each stem's
/// bits on to its parent, which comes before it, and counts them.
pub(super) struct StemCounter {
    stems: Arc<Stems>,
    /// By stem: the lot's rows, and what the lots so far have gained.
    rows: Vec<RowBits>,
    gains: Vec<i32>,
    sought: Vec<Sought>,
}

impl StemCounter {
    /// Words are looked up so many at a time, with their cache misses overlapped.
    const SOUGHT_AT_ONCE: usize = 128;

    pub fn new(stems: &Arc<Stems>) -> Self {
        Self {
            stems: stems.clone(),
            rows: vec![0; stems.len()],
            gains: vec![0; stems.len()],
            sought: Vec::new(),
        }
    }

    /// Takes words' [heads](tidemark_text::Word::head), and their row's place in the lot.
    #[inline(always)]
    pub fn add_words(&mut self, heads: &[u128], row: usize) {
        for &head in heads {
            let word = first_bytes(head, *LENGTHS.end());
            let slot = self.stems.home(word);
            tidemark_segment::prefetch(&self.stems.slots[slot]);
            self.sought.push(Sought { word, slot: slot as u32, row: row as u32 });
            if self.sought.len() == Self::SOUGHT_AT_ONCE {
                self.look_up();
            }
        }
    }

    #[inline(never)]
    fn look_up(&mut self) {
        self.stems.add_longest(&mut self.sought, &mut self.rows);
        self.sought.clear();
    }

    /// Takes a word's number in the book of codes, and the lot's rows that have it.
    #[inline(always)]
    pub fn add_coded(&mut self, word: u16, rows: RowBits) {
        self.rows[usize::from(self.stems.of_book[usize::from(word)])] |= rows;
    }

    /// Counts each row of the lot as so many documents.
    pub fn end_lot(&mut self, documents: i32) {
        self.look_up();
        let (rows, gains, parents) = (&mut self.rows[..], &mut self.gains[..], &self.stems.parents[..]);
        wide(
            #[inline(always)]
            || {
                for (id, (gain, &parent)) in gains.iter_mut().zip(parents).enumerate().skip(1).rev() {
                    let own = std::mem::take(&mut rows[id]);
                    rows[usize::from(parent)] |= own;
                    *gain += documents * own.count_ones() as i32;
                }
            },
        );
    }

    pub fn take_gains(&mut self) -> Gains {
        let (mut ids, mut documents, mut kept) = (vec![0; self.gains.len()], vec![0; self.gains.len()], 0);
        for (id, gain) in (0..).zip(&mut self.gains) {
            (ids[kept], documents[kept]) = (id, *gain);
            kept += usize::from(std::mem::take(gain) != 0);
        }
        Gains { ids: ids[..kept].into(), documents: documents[..kept].into() }
    }
}
