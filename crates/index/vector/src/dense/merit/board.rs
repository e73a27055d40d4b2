//! A partition's leaders during a pass, and those that led after earlier rounds.

use super::{
    jury::JURIES,
    survey::{Home, Mark, NEVER},
};

/// The leaders among a partition's rows of one jury.
pub(super) struct Board {
    /// In the order of their ranks.
    leaders: Vec<Mark>,
    pub followed: usize,
    /// No row with less merit matters.
    pub floor: f32,
    overtaken: Vec<Mark>,
    /// How many rounds it took part in, once it has stopped.
    pub rounds: Option<u8>,
}

impl Board {
    pub fn new(followed: usize, floor: f32) -> Self {
        let leaders = Vec::with_capacity(followed + 1);
        Self { leaders, followed, floor, overtaken: Vec::with_capacity(4 * followed), rounds: None }
    }

    /// That of a jury of which the partition has no part.
    pub fn absent() -> Self {
        Self {
            leaders: Vec::new(),
            followed: 0,
            floor: f32::INFINITY,
            overtaken: Vec::new(),
            rounds: Some(0),
        }
    }

    pub fn leaders(&self) -> &[Mark] {
        &self.leaders
    }

    /// A row of less merit does not matter.
    #[inline]
    pub fn gate(&self) -> f32 {
        match self.rounds {
            Some(_) => f32::INFINITY,
            None => self.leaders.get(self.followed.wrapping_sub(1)).map_or(self.floor, |last| last.merit),
        }
    }

    /// How many more eligible rows it takes to have a gate.
    fn lacking(&self) -> usize {
        if self.gate() > f32::NEG_INFINITY { 0 } else { self.followed - self.leaders.len() }
    }

    /// Takes an eligible row's mark during this round, in place of an `earlier` one that ranks lower.
    pub fn raise(&mut self, earlier: Option<Mark>, mark: Mark, round: u8) {
        if let Some(place) = earlier.and_then(|earlier| self.leaders.iter().position(|&own| own == earlier)) {
            self.remove(place, round);
        }
        let rank = mark.rank();
        self.leaders.insert(self.leaders.partition_point(|other| other.rank() <= rank), mark);
        if self.leaders.len() > self.followed {
            self.remove(self.followed, round);
        }
    }

    fn remove(&mut self, place: usize, round: u8) {
        let mark = self.leaders.remove(place);
        self.overtaken.extend((mark.round < round).then_some(Mark { until: round, ..mark }));
    }

    /// All that led after this round or a later one, in the order of their ranks.
    pub fn marks_from(&self, round: u8) -> Vec<Mark> {
        let all = self.leaders.iter().chain(&self.overtaken);
        let mut marks = Vec::from_iter(all.filter(|mark| mark.until > round).copied());
        marks.sort_unstable_by_key(|mark| mark.rank() << 8 | u64::from(mark.until));
        marks
    }
}

/// A board for each jury. The entries are read once for all of them.
pub(super) struct Boards {
    pub by_jury: [Board; JURIES],
    /// The jury of every row, if the partition has part of only one.
    pub only_jury: Option<u8>,
    /// The round that ends the opening. The boards know nothing of who led after earlier ones.
    pub first_round: u8,
    /// The last of the rounds that are being read.
    pub round: u8,
    /// Where their entries are.
    pub home: Home,
}

impl Boards {
    pub fn new(by_jury: [Board; JURIES]) -> Self {
        let mut present = (0..).zip(&by_jury).filter(|(_, board)| board.rounds.is_none());
        let only_jury = present.next().filter(|_| present.next().is_none()).map(|(jury, _)| jury);
        Self { by_jury, only_jury, first_round: 0, round: 0, home: Home::default() }
    }

    /// A row of less merit matters to none.
    #[inline]
    pub fn gate(&self) -> f32 {
        self.by_jury.iter().map(Board::gate).fold(f32::INFINITY, f32::min)
    }

    /// About how many more eligible rows it takes to have a gate.
    pub fn lacking(&self) -> usize {
        self.by_jury.iter().map(Board::lacking).sum()
    }

    /// No row with less merit, found now by an entry of this round, becomes a leader. One that only ties with the last mostly doesn't.
    pub fn steering(&self, round: u8) -> f32 {
        let open = self.by_jury.iter().filter(|board| board.rounds.is_none() && board.followed > 0);
        let least = open.map(|board| match board.leaders.get(board.followed - 1) {
            Some(last) if last.rank() <= self.mark(last.merit, round).rank() => last.merit.next_up(),
            _ => board.gate(),
        });
        least.fold(f32::INFINITY, f32::min)
    }

    /// The mark of a row that is found now, by an entry of this round.
    pub fn mark(&self, merit: f32, round: u8) -> Mark {
        Mark { merit, round, home: self.home, until: NEVER }
    }
}
