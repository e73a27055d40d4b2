//! A partition's leaders during a pass, and those that led after earlier rounds.

use super::survey::{Home, Mark, NEVER};

pub(super) struct Board {
    /// In the order of their ranks.
    leaders: Vec<Mark>,
    followed: usize,
    /// No row with less merit matters.
    floor: f32,
    overtaken: Vec<Mark>,
    /// Where the entries now being read are.
    pub round: u8,
    pub home: Home,
}

impl Board {
    pub fn new(followed: usize, floor: f32) -> Self {
        let leaders = Vec::with_capacity(followed + 1);
        let overtaken = Vec::with_capacity(4 * followed);
        Self { leaders, followed, floor, overtaken, round: 0, home: Home::default() }
    }

    pub fn leaders(&self) -> &[Mark] {
        &self.leaders
    }

    /// A row of less merit does not matter.
    #[inline]
    pub fn gate(&self) -> f32 {
        self.leaders.get(self.followed.wrapping_sub(1)).map_or(self.floor, |last| last.merit)
    }

    /// How many more eligible rows it takes to have a gate.
    pub fn lacking(&self) -> usize {
        if self.floor > f32::NEG_INFINITY { 0 } else { self.followed - self.leaders.len() }
    }

    /// The mark of a row that is found now.
    pub fn mark(&self, merit: f32) -> Mark {
        Mark { merit, round: self.round, home: self.home, until: NEVER }
    }

    /// Takes an eligible row's mark, in place of an `earlier` and lesser one.
    pub fn raise(&mut self, earlier: Option<Mark>, mark: Mark) {
        if let Some(place) = earlier.and_then(|earlier| self.leaders.iter().position(|&own| own == earlier)) {
            self.remove(place);
        }
        self.leaders.insert(self.leaders.partition_point(|other| other.merit >= mark.merit), mark);
        if self.leaders.len() > self.followed {
            self.remove(self.followed);
        }
    }

    fn remove(&mut self, place: usize) {
        let mark = self.leaders.remove(place);
        self.overtaken.extend((mark.round < self.round).then_some(Mark { until: self.round, ..mark }));
    }

    /// All that led after any round, in the order of their ranks.
    pub fn take_marks(&mut self) -> Vec<Mark> {
        let mut marks = std::mem::take(&mut self.overtaken);
        marks.extend(&self.leaders);
        marks.sort_unstable_by_key(|mark| mark.rank() << 8 | u64::from(mark.until));
        marks
    }
}
