//! Lists the titles that share words with a case's name, from those with most of its weight down.
//!
//! The words' lists are read from the heaviest on. A title that is in none of those read so far has at most the weight of the
//! rest. So the long lists of words such as `united` are read only if the rare words give too few titles.

use std::{cmp::Reverse, collections::BTreeMap};

use tidemark_fields::FieldWords;
use tidemark_segment::Stopped;
use tidemark_text::{CaseName, NameWord};

use crate::view::check;

/// About a millisecond of work.
const TITLES_BETWEEN_CHECKS: usize = 1 << 11;

/// A segment's place, and that of a value in its field.
type Title = (u32, u32);

/// For each spelling of a name's word, the lists of its own words in one segment.
type Spellings<'a> = Vec<Vec<&'a [u32]>>;

fn has(spellings: &[Vec<&[u32]>], value: u32) -> bool {
    spellings.iter().any(|lists| lists.iter().all(|list| list.binary_search(&value).is_ok()))
}

/// The values that have a spelling, each once.
fn values(spellings: &[Vec<&[u32]>]) -> impl Iterator<Item = u32> {
    spellings.iter().enumerate().flat_map(move |(place, lists)| {
        let is_whole = move |value| lists.len() == 1 || has(&spellings[place..=place], value);
        lists[0].iter().copied().filter(move |&value| is_whole(value) && !has(&spellings[..place], value))
    })
}

pub(super) struct Titles<'a> {
    /// Each word's weight, and its lists in each segment. The heaviest is first.
    words: Vec<(u32, Vec<Spellings<'a>>)>,
    /// How many of the words' lists have been read.
    read: usize,
    least_weight: u32,
    /// Those that have been read and not yet listed, by the weight of their words.
    waiting: BTreeMap<u32, Vec<Title>>,
}

impl<'a> Titles<'a> {
    pub fn new(name: &CaseName, least_share: f32, fields: &[Option<FieldWords<'a>>]) -> Self {
        let lists_in = |field: &FieldWords<'a>, word: &NameWord| {
            word.spellings().map(|it| it.split(' ').map(|word| field.list(word)).collect()).collect()
        };
        let lists = |word| {
            fields.iter().map(|field| field.as_ref().map_or(Vec::new(), |it| lists_in(it, word))).collect()
        };
        let mut words = Vec::from_iter(name.words.iter().map(|word| (word.weight, lists(word))));
        words.sort_by_key(|&(weight, _)| Reverse(weight));
        let least_weight = ((name.weight() as f32 * least_share) as u32).max(1);
        Self { words, read: 0, least_weight, waiting: BTreeMap::new() }
    }

    /// All the titles that have the next most weight.
    pub fn next_alike(&mut self, stop: &dyn Fn() -> bool) -> Result<Option<Vec<Title>>, Stopped> {
        loop {
            let unread: u32 = self.words[self.read..].iter().map(|(weight, _)| weight).sum();
            let best = self.waiting.last_key_value().map(|(&weight, _)| weight);
            if unread < best.unwrap_or(self.least_weight) {
                return Ok(self.waiting.pop_last().map(|(_, alike)| alike));
            }
            self.read_next_list(stop)?;
        }
    }

    fn read_next_list(&mut self, stop: &dyn Fn() -> bool) -> Result<(), Stopped> {
        let (earlier, later) = self.words.split_at(self.read);
        for (segment, spellings) in later[0].1.iter().enumerate() {
            for (count, value) in values(spellings).enumerate() {
                if count % TITLES_BETWEEN_CHECKS == 0 {
                    check(stop)?;
                }
                let has = |(_, lists): &&(u32, Vec<Spellings<'_>>)| has(&lists[segment], value);
                let weight =
                    later[0].0 + later[1..].iter().filter(has).map(|(weight, _)| weight).sum::<u32>();
                if weight >= self.least_weight && !earlier.iter().any(|word| has(&word)) {
                    self.waiting.entry(weight).or_default().push((segment as u32, value));
                }
            }
        }
        self.read += 1;
        Ok(())
    }
}
