//! Whether a place is within a connector's reach of any of the other side's.
//!
//! The way between two places passes over the footnotes of every page that lie wholly between them. Its length is
//! a sum over the stretches that are left, so it is the same from either end.

use std::ops::Range;

use crate::{Places, Reach, phrase::Interruptions, spans::Ends};

/// Measures in words, or in the starts of sentences or paragraphs.
struct Ruler<'a> {
    reach: Reach,
    interruptions: Interruptions,
    starts: &'a [u32],
}

impl Ruler<'_> {
    fn between(&self, earlier: u32, later: u32) -> u32 {
        let starts_by = |at: u32| self.starts.partition_point(|&start| start <= at) as u32;
        match self.reach {
            Reach::Words(_) => self.interruptions.distance(earlier, later),
            Reach::Same(_) => starts_by(later) - starts_by(earlier),
        }
    }

    /// From `earlier` to the first word after the footnotes, which takes the place of their own first word.
    fn past(&self, earlier: u32, notes: &Range<u32>) -> u32 {
        match self.reach {
            Reach::Words(_) => self.between(earlier, notes.start),
            Reach::Same(_) => self.between(earlier, notes.start - 1),
        }
    }

    fn reaches(&self, length: u32) -> bool {
        match self.reach {
            Reach::Words(words) => length <= words,
            Reach::Same(_) => length == 0,
        }
    }
}

/// The places on one side of a connector.
pub(crate) struct Partners<'a> {
    ruler: Ruler<'a>,
    ends: Ends,
    /// For the first word after each page's footnotes, the shortest way from a partner before those, and to one after.
    behind: Vec<Option<u32>>,
    ahead: Vec<Option<u32>>,
}

fn shorter(one: Option<u32>, other: Option<u32>) -> Option<u32> {
    one.into_iter().chain(other).min()
}

impl<'a> Partners<'a> {
    pub fn new(ends: Ends, reach: Reach, places: &'a mut impl Places) -> Self {
        let interruptions = Interruptions::of(places);
        let starts = match reach {
            Reach::Words(_) => &[],
            Reach::Same(unit) => places.marked(unit.into()),
        };
        let ruler = Ruler { reach, interruptions, starts };
        let footnotes = ruler.interruptions.footnotes();
        let (mut behind, mut ahead) = (vec![None; footnotes.len()], vec![None; footnotes.len()]);
        let over_page = |page: usize| ruler.past(footnotes[page - 1].end, &footnotes[page]);
        for (page, notes) in footnotes.iter().enumerate() {
            let nearest = ends.last_before(notes.start).map(|last| ruler.past(last, notes));
            let further = behind[..page].last().copied().flatten();
            behind[page] = shorter(nearest, further.map(|way| way + over_page(page)));
        }
        for (page, notes) in footnotes.iter().enumerate().rev() {
            let nearest = ends.first_from(notes.end).map(|first| ruler.between(notes.end, first));
            let further = ahead.get(page + 1).copied().flatten();
            ahead[page] = shorter(nearest, further.map(|way| way + over_page(page + 1)));
        }
        Self { ruler, ends, behind, ahead }
    }

    pub fn has_one_before(&self, first: u32) -> bool {
        let nearest = self.ends.last_before(first).map(|last| self.ruler.between(last, first));
        let passed = self.ruler.interruptions.footnotes_around(first).0;
        let further = passed
            .last()
            .and_then(|notes| Some(self.behind[passed.len() - 1]? + self.ruler.between(notes.end, first)));
        shorter(nearest, further).is_some_and(|way| self.ruler.reaches(way))
    }

    pub fn has_one_after(&self, last: u32) -> bool {
        let nearest = self.ends.first_from(last + 1).map(|first| self.ruler.between(last, first));
        let coming = self.ruler.interruptions.footnotes_around(last).1;
        let further = coming.first().and_then(|notes| {
            Some(self.ahead[self.ahead.len() - coming.len()]? + self.ruler.past(last, notes))
        });
        shorter(nearest, further).is_some_and(|way| self.ruler.reaches(way))
    }
}
