//! Guesses the final threshold from the segments searched so far.
//!
//! If those hold a tenth of the rows, about a tenth of the final list is among their best. So the score a little
//! further down the list than that is likely to be just under the final threshold, which the list's own last
//! score is still far from. A guess decides only how much work is done: see [`Plan::guess`].
//!
//! Segments are runs of commits, so a topic or a range of dates may be crowded into a few of them. Their share is
//! therefore reckoned from the rows that pass the filter and from each word's postings, and the largest is used.

use super::{Ranking, plan::Plan};

/// Standard deviations of room for luck, and further places for when few are expected.
const DEVIATIONS: f32 = 2.3;
const SPARE_PLACES: f32 = 0.7;

/// With this many rows offered and still no guess, nearly all were ineligible.
const VAIN_OFFERS: usize = 200;

/// How many rows pass the filter, or how many of those hold a word.
#[derive(Clone, Copy, Default)]
struct Count {
    entered: f32,
    total: f32,
}

pub(super) struct Guess {
    score: f32,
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
        ahead: None,
        offered: 0,
        patience: None,
        places: 0.0,
        rows: Count { entered: 0.0, total: 0.0 },
        words: Vec::new(),
    };

    pub fn new(plans: &[Plan<'_>], terms: usize, places: usize) -> Self {
        let mut guess = Self {
            places: places as f32,
            patience: Some(VAIN_OFFERS),
            words: vec![Count::default(); terms],
            ..Self::NONE
        };
        plans.iter().for_each(|plan| guess.count(plan, |count| &mut count.total));
        guess
    }

    fn count(&mut self, plan: &Plan<'_>, part: impl Fn(&mut Count) -> &mut f32) {
        *part(&mut self.rows) += plan.share * plan.lengths.rows() as f32;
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
        self.score = f32::NEG_INFINITY;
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
