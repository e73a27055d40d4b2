//! Which of a row's positions have a partner within a connector's reach, for sixteen positions at a time.
//!
//! Page marks, broken words and footnotes bring words closer than their positions say. Only the text crate knows by how
//! much. This allows for the most that they could, so it may find a partner too many, but never misses one.

use std::{array, hint::black_box};

use tidemark_text::{MAX_PHRASE_STEP, Reach};

pub(super) const LANES: usize = 16;
pub(super) type Lanes = [u32; LANES];

/// No text has this many words, so a difference of positions that has wrapped is larger.
pub(super) const FAR: u32 = 1 << 30;

/// Where a partner must be.
#[derive(Clone, Copy)]
pub(super) struct Sought {
    pub reach: Reach,
    /// Partners that are fewer positions away don't count. It is at least 1.
    pub least: u32,
    pub before: bool,
    pub after: bool,
}

/// One row's marks, each ascending.
pub(super) struct Layout<'b> {
    /// Of the sentences or paragraphs, if the reach is one of those.
    pub starts: &'b [u32],
    pub asides: &'b [u32],
    pub rejoined: &'b [u32],
    pub footnotes: &'b [u32],
    pub resumed: &'b [u32],
}

/// Each has a bit for each lane.
#[derive(Clone, Copy)]
pub(super) struct Partnered {
    /// A partner is within reach by the positions alone, and neither is the whole of a broken word.
    pub plainly: u16,
    /// Those, and the lanes where the marks may bring one within reach.
    pub possibly: u16,
}

#[inline(always)]
fn lanes(value: impl FnMut(usize) -> u32) -> Lanes {
    array::from_fn(value)
}

#[inline(always)]
fn bits(holds: impl Fn(usize) -> bool) -> u16 {
    (0..LANES).fold(0, |bits, lane| bits | u16::from(holds(lane)) << lane)
}

/// The compiler would otherwise put the positions in the lanes of its vectors, and they are mostly too few.
#[inline(always)]
fn one_by_one(positions: &[u32]) -> impl Iterator<Item = u32> {
    positions.iter().map(|position| *black_box(position))
}

/// How far each lane is from its nearest partner on either side. Without one, that is over [`FAR`].
struct Gaps {
    before: Lanes,
    after: Lanes,
}

impl Sought {
    /// Only the first `count` of `own` are meant. The partners may be in any order. If `one_will_do`, and a lane has
    /// a partner plainly, the marks may be left unread.
    #[inline(always)]
    pub fn find<'p>(
        self,
        own: &Lanes,
        count: usize,
        partners: impl Iterator<Item = &'p [u32]>,
        layout: &Layout<'_>,
        one_will_do: bool,
    ) -> Partnered {
        let gaps = self.gaps(own, partners);
        let meant = ((1_u32 << count) - 1) as u16;
        let (within_reach, unit) = match self.reach {
            Reach::Words(words) => {
                (bits(|lane| gaps.before[lane].min(gaps.after[lane]) <= words.min(FAR)), None)
            }
            Reach::Same(_) => {
                let found = layout.within_unit(own, count, &gaps);
                (found.plainly, Some(found.possibly))
            }
        };
        let mut plainly = within_reach & meant;
        if plainly != 0 && layout.rejoined.len() + layout.resumed.len() > 0 {
            plainly &= !layout.with_a_whole(own, &gaps);
        }
        let possibly = match self.reach {
            Reach::Words(words) if layout.steps() > 0 && !(one_will_do && plainly != 0) => {
                layout.may_be_within(own, &gaps, words)
            }
            _ => unit.unwrap_or(within_reach),
        };
        Partnered { plainly, possibly: possibly & meant }
    }

    #[inline(always)]
    fn gaps<'p>(self, own: &Lanes, partners: impl Iterator<Item = &'p [u32]>) -> Gaps {
        let latest = lanes(|lane| own[lane].wrapping_sub(self.least));
        let earliest = lanes(|lane| own[lane].wrapping_add(self.least));
        let mut before = [2 * FAR; LANES];
        let mut after = [2 * FAR; LANES];
        for some in partners {
            for partner in one_by_one(some) {
                before = lanes(|lane| before[lane].min(latest[lane].wrapping_sub(partner)));
                after = lanes(|lane| after[lane].min(partner.wrapping_sub(earliest[lane])));
            }
        }
        let added = |is_wanted| if is_wanted { self.least } else { FAR + 1 };
        Gaps {
            before: lanes(|lane| before[lane] + added(self.before)),
            after: lanes(|lane| after[lane] + added(self.after)),
        }
    }
}

impl Layout<'_> {
    /// How many steps [`Sought::find`] takes for the marks.
    #[inline(always)]
    pub fn steps(&self) -> usize {
        self.asides.len() + self.rejoined.len() + self.resumed.len()
    }

    /// For each page's footnotes, their first word and the first after them.
    #[inline(always)]
    fn notes(&self) -> impl Iterator<Item = (u32, u32)> {
        one_by_one(self.resumed).filter_map(|end| {
            let earlier = self.footnotes.partition_point(|&start| start < end);
            Some((*self.footnotes[..earlier].last()?, end))
        })
    }

    /// The lanes that are the whole of a broken word, or whose nearest partners may be. A whole overlaps its halves, so
    /// it is no partner of theirs.
    #[inline(always)]
    fn with_a_whole(&self, own: &Lanes, gaps: &Gaps) -> u16 {
        let mut found = [0; LANES];
        for (marks, offset) in [(self.rejoined, 0), (self.resumed, 1)] {
            for mark in one_by_one(marks) {
                found = lanes(|lane| {
                    let ahead = (mark + offset).wrapping_sub(own[lane]);
                    found[lane]
                        | u32::from(
                            (ahead == 0)
                                | (ahead == gaps.after[lane])
                                | (ahead.wrapping_neg() == gaps.before[lane]),
                        )
                });
            }
        }
        bits(|lane| found[lane] != 0)
    }

    #[inline(always)]
    fn may_be_within(&self, own: &Lanes, gaps: &Gaps, words: u32) -> u16 {
        // The positions between a lane and its nearest partner that may count for nothing.
        let mut before = [0; LANES];
        let mut after = [0; LANES];
        // So does a partner that is an aside. It may be in a header between a word's halves, and so stand in for the whole.
        for aside in one_by_one(self.asides) {
            before =
                lanes(|lane| before[lane] + u32::from(own[lane].wrapping_sub(aside + 1) < gaps.before[lane]));
            after =
                lanes(|lane| after[lane] + u32::from(aside.wrapping_sub(own[lane] + 1) < gaps.after[lane]));
        }
        // A broken word takes three positions, and either end may be one of them.
        for whole in one_by_one(self.rejoined) {
            before = lanes(|lane| {
                before[lane] + 2 * u32::from((own[lane] + 1).wrapping_sub(whole) <= gaps.before[lane] + 2)
            });
            after = lanes(|lane| {
                after[lane] + 2 * u32::from((whole + 1).wrapping_sub(own[lane]) <= gaps.after[lane] + 2)
            });
        }
        // A partner in the footnotes stands in for any beyond them. A word that they part takes two positions more.
        for (start, end) in self.notes() {
            let passed = |gap: u32, distance: u32| {
                if distance <= gap { (gap - distance).min(end - start) + 2 } else { 0 }
            };
            before = lanes(|lane| before[lane] + passed(gaps.before[lane], own[lane].wrapping_sub(end)));
            after = lanes(|lane| after[lane] + passed(gaps.after[lane], start.wrapping_sub(own[lane])));
        }
        let reaches = |gap: u32, spared: u32| (gap < FAR) & (gap.saturating_sub(spared) <= words);
        bits(|lane| reaches(gaps.before[lane], before[lane]) | reaches(gaps.after[lane], after[lane]))
    }

    #[inline(always)]
    fn within_unit(&self, own: &Lanes, count: usize, gaps: &Gaps) -> Partnered {
        // The first position of each lane's unit, and of the next.
        let mut first = [0; LANES];
        let mut next = [FAR; LANES];
        if self.starts.len() <= 4 * count + 8 {
            for start in one_by_one(self.starts) {
                first = lanes(|lane| if start <= own[lane] { start } else { first[lane] });
                next = lanes(|lane| if start > own[lane] { next[lane].min(start) } else { next[lane] });
            }
        } else {
            for lane in 0..count.min(LANES) {
                let place = self.starts.partition_point(|&start| start <= own[lane]);
                first[lane] = self.starts.get(place.wrapping_sub(1)).copied().unwrap_or(0);
                next[lane] = self.starts.get(place).copied().unwrap_or(FAR);
            }
        }
        let plainly = bits(|lane| {
            (gaps.before[lane] <= own[lane] - first[lane]) | (gaps.after[lane] < next[lane] - own[lane])
        });
        if self.rejoined.is_empty() && self.resumed.is_empty() {
            return Partnered { plainly, possibly: plainly };
        }
        // Few starts are near a mark, and only those lanes need a closer look.
        let mut near_marks = [0; LANES];
        let mut note = |from: u32, to: u32| {
            let is_near = |start: u32| start.wrapping_sub(from) <= to - from;
            near_marks =
                lanes(|lane| near_marks[lane] | u32::from(is_near(first[lane]) | is_near(next[lane])));
        };
        for marks in [self.rejoined, self.asides] {
            for mark in one_by_one(marks) {
                note(mark, mark + 1);
            }
        }
        for (start, end) in self.notes() {
            note(start, end + 1);
        }
        let unsettled = bits(|lane| (near_marks[lane] != 0) & (lane < count)) & !plainly;
        let mut possibly = plainly;
        for lane in crate::encoding::ones(unsettled.into()).map(|lane| lane as usize % LANES) {
            possibly |=
                u16::from(self.may_share_unit(own[lane], gaps.before[lane], gaps.after[lane])) << lane;
        }
        Partnered { plainly, possibly }
    }

    /// Whether every start between `own` and its nearest partner on one side may be passed over.
    fn may_share_unit(&self, own: u32, gap_before: u32, gap_after: u32) -> bool {
        let (earlier, later) = self.starts.split_at(self.starts.partition_point(|&start| start <= own));
        let may_pass = |&start: &u32| self.may_pass_over(start, own);
        gap_before < FAR && earlier.iter().rev().take_while(|&&start| start > own - gap_before).all(may_pass)
            || gap_after < FAR && later.iter().take_while(|&&start| start <= own + gap_after).all(may_pass)
    }

    /// Whether a unit's start may be inside a broken word, or in footnotes that `own` is not in.
    fn may_pass_over(&self, start: u32, own: u32) -> bool {
        let page = self.resumed.partition_point(|&end| end + 1 < start);
        // A start just after one page's footnotes may also be in the next page's.
        let nearest = Layout { resumed: &self.resumed[page..self.resumed.len().min(page + 2)], ..*self };
        let is_in_notes = nearest.notes().any(|(first, end)| first <= start && !(first..end).contains(&own));
        let whole = self.rejoined[..self.rejoined.partition_point(|&whole| whole <= start)].last();
        is_in_notes
            || whole.is_some_and(|&whole| {
                start - whole <= 1
                    || start - whole <= MAX_PHRASE_STEP + 2 && self.asides.binary_search(&(start - 1)).is_ok()
            })
    }
}
