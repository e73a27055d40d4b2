//! Guesses the final threshold from the segments searched so far.
//!
//! If those hold a tenth of the rows, about a tenth of the final list is among their best. So the score a little
//! further down the list than that is likely to be just under the final threshold, which the list's own last
//! score is still far from. A guess decides only how much work is done: see [`Plan::guess`].
//!
//! Segments are runs of commits, so a topic or a range of dates may be crowded into a few of them. Their share is
//! therefore reckoned from the rows that pass the filter and from each word's postings, and the largest is used.
//!
//! The smallest segments have nothing before them, so they take an [opening guess](Guess::opening) from the words' frequencies.

use super::{Ranking, plan::Plan};
use crate::bm25::{self, Damping};

/// Standard deviations of room for luck, and further places for when few are expected.
const DEVIATIONS: f32 = 2.3;
const SPARE_PLACES: f32 = 0.7;

/// With this many rows offered and still no guess, nearly all were ineligible.
const VAIN_OFFERS: usize = 200;

/// The opening guess serves the first segments, up to this share of the rows. About so many of their rows should reach it.
const OPENING_SHARE: f32 = 0.03;
const OPENING_ROWS: f32 = 8.0;

/// How many rows pass the filter, or how many of those hold a word.
#[derive(Clone, Copy, Default)]
struct Count {
    entered: f32,
    total: f32,
}

pub(super) struct Guess {
    score: f32,
    opening: f32,
    /// How many segments take the opening guess, and how many have been entered.
    opening_segments: usize,
    segments: usize,
    /// The places that the segments entered so far are unlikely to fill, if that is less than all.
    ahead: Option<usize>,
    /// Rows offered since the list was last looked at.
    offered: usize,
    /// How many more may be offered before giving up on the small segments, unless that has been done.
    patience: Option<usize>,
    places: f32,
    rows: Count,
    /// By rank.
    words: Vec<Count>,
}

impl Guess {
    pub const NONE: Self = Self {
        score: f32::NEG_INFINITY,
        opening: 0.0,
        opening_segments: 0,
        segments: 0,
        ahead: None,
        offered: 0,
        patience: None,
        places: 0.0,
        rows: Count { entered: 0.0, total: 0.0 },
        words: Vec::new(),
    };

    pub fn new(plans: &[Plan<'_>], terms: usize, places: usize, damping: Damping) -> Self {
        let mut guess = Self {
            places: places as f32,
            patience: Some(VAIN_OFFERS),
            words: vec![Count::default(); terms],
            ..Self::NONE
        };
        plans.iter().for_each(|plan| guess.count(plan, |count| &mut count.total));
        let mut rows = 0.0;
        for plan in plans {
            if rows + plan.passing_rows() > OPENING_SHARE * guess.rows.total {
                break;
            }
            rows += plan.passing_rows();
            guess.opening_segments += 1;
        }
        guess.opening = plans.last().map_or(0.0, |largest| guess.opening(rows, largest, damping));
        guess
    }

    /// A score that several of so many `rows` would reach if words met only by chance. It takes words, heaviest first,
    /// for as long as enough rows should have them all. Real words meet more often, so it errs low.
    fn opening(&self, mut rows: f32, largest: &Plan<'_>, damping: Damping) -> f32 {
        let enough = OPENING_ROWS + 2.0 * self.places * rows / self.rows.total;
        let damping = damping.of((largest.lengths.total() / u64::from(largest.lengths.rows())) as u32);
        let mut score = 0.0;
        for parts in largest.lists.chunk_by(|a, b| a.rank == b.rank) {
            let word = &parts[0];
            let with_it = rows * (self.words[word.rank].total / self.rows.total).min(1.0);
            if with_it >= enough && word.group.is_none() {
                rows = with_it;
                score += bm25::score(word.weight, 1, damping);
            }
        }
        score
    }

    /// Whether this segment is the first after those that took an opening guess.
    pub fn has_just_opened(&self) -> bool {
        self.opening > 0.0 && self.segments == self.opening_segments + 1
    }

    /// About how many of the best new rows it takes to raise the threshold past the others.
    pub fn rows_to_rise(&self) -> Option<usize> {
        self.ahead.map(|ahead| ahead.saturating_add(2))
    }

    fn count(&mut self, plan: &Plan<'_>, part: impl Fn(&mut Count) -> &mut f32) {
        *part(&mut self.rows) += plan.passing_rows();
        for list in &plan.lists {
            *part(&mut self.words[list.rank]) += plan.share * list.postings.count() as f32;
        }
    }

    /// It only rises within a segment.
    #[inline(always)]
    pub fn score(&self) -> f32 {
        self.score
    }

    /// Starts a segment with what the earlier ones suggest. Its own rows are sorted, so they are
    /// no fair sample until all are in, and it counts as wholly searched from now on.
    pub fn enter(&mut self, plan: &Plan<'_>, ranking: &dyn Ranking) {
        self.segments += 1;
        self.score = if self.segments <= self.opening_segments { self.opening } else { f32::NEG_INFINITY };
        self.look(ranking);
        self.count(plan, |count| &mut count.entered);
        let by_rows = self.rows.entered / self.rows.total;
        let by_word = |word: &Count| {
            // A word cannot fill more places than it has postings.
            let own = word.total.min(self.places);
            own * word.entered / word.total + (self.places - own) * by_rows
        };
        let expected = self.words.iter().map(by_word).fold(self.places * by_rows, f32::max);
        let variance = (expected * (1.0 - expected / self.places)).max(0.0);
        let ahead = expected + DEVIATIONS * variance.sqrt() + SPARE_PLACES;
        self.ahead = (ahead < self.places).then_some(ahead as usize);
    }

    /// Follows the list as it gains rows. A look takes time in proportion to its length.
    pub fn note_offers(&mut self, rows: usize, ranking: &dyn Ranking) {
        self.offered += rows;
        self.patience = self.patience.map(|left| left.saturating_sub(rows));
        if self.ahead.is_some_and(|ahead| self.offered > ahead / 4) {
            self.look(ranking);
        }
    }

    /// To be asked while there is no threshold. It says so once at most, and only while a guess was to be expected.
    pub fn gives_up(&mut self) -> bool {
        let expects_guess = self.ahead.is_some_and(|ahead| ahead < VAIN_OFFERS / 4);
        self.patience.take_if(|left| *left == 0 && expects_guess).is_some()
    }

    fn look(&mut self, ranking: &dyn Ranking) {
        self.offered = 0;
        if let Some(score) = self.ahead.and_then(|ahead| ranking.score_after(ahead)) {
            self.score = self.score.max(score);
        }
    }
}
