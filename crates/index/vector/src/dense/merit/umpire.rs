//! Applies the [rule](super::rule) to all the partitions' surveys.
//!
//! The cluster's leaders after a round are the best of the partitions' leaders after it. So the umpire goes through the rounds
//! as one partition that held every row would, and stops where that would. If a survey ends too soon or followed too few rows, it
//! asks for another. How far a partition guessed therefore changes only the time that a search takes.

use super::{
    rule::{Goal, excess},
    survey::{Band, Brief, Mark, NEVER, NextPass, Survey},
};

/// Most rounds divide the excess by at least this.
const SLOW_FALL: f32 = 1.25;
/// A partition is asked for at most this many more rounds at once.
const MOST_FURTHER_ROUNDS: f32 = 4.0;

pub struct Umpire {
    candidates: usize,
    bands: Vec<Band>,
    /// The open pass does not stop before this round,
    round: u8,
    /// and its leaders have at least this merit from then on.
    floor: f32,
}

pub enum Ruling {
    /// The partitions at these places must survey again.
    Ask(Vec<usize>, Brief),
    Decided(Band),
}

impl Umpire {
    pub fn new(candidates: u32) -> Self {
        Self { candidates: candidates as usize, bands: Vec::new(), round: 0, floor: f32::NEG_INFINITY }
    }

    /// Takes each partition's newest survey of the open pass. One that has no rows has none.
    pub fn rule(&mut self, surveys: &[Option<&Survey>]) -> Ruling {
        let Some(goal) = Goal::of_pass(self.bands.len(), self.candidates) else {
            return self.decide(Band::REST);
        };
        let those = |test: &dyn Fn(&Survey) -> bool| {
            Vec::from_iter((0..surveys.len()).filter(|&place| surveys[place].is_some_and(test)))
        };
        let mut marks = Vec::from_iter(surveys.iter().flatten().flat_map(|survey| &survey.marks).copied());
        marks.sort_by_key(Mark::rank);
        let mut leaders = Vec::with_capacity(goal.followed);
        let mut last_excess = f32::INFINITY;
        loop {
            let round = self.round;
            if surveys.iter().flatten().any(|survey| survey.rounds() <= round) {
                let rounds = round + last_excess.log(SLOW_FALL).ceil().clamp(1.0, MOST_FURTHER_ROUNDS) as u8;
                return self.ask(those(&|survey| survey.rounds() < rounds), rounds);
            }
            leaders.clear();
            leaders.extend(marks.iter().filter(|mark| mark.leads_after(round)).take(goal.followed));
            let last = leaders.get(goal.followed - 1);
            let hiding = those(&|survey| survey.may_hide(round, last));
            if !hiding.is_empty() {
                let rounds = surveys.iter().flatten().map(|survey| survey.rounds()).min();
                return self.ask(hiding, rounds.unwrap_or(NEVER));
            }
            // All have the same ladders, unless a forced recovery has left them with different codebooks.
            let has_round = |it: &&&Survey| !it.marks.is_empty() && it.ladders[0].cells.len() > round.into();
            let Some(survey) = surveys.iter().flatten().find(has_round) else {
                return self.decide(Band::REST);
            };
            last_excess = excess(&survey.ladders, round, &leaders, goal.followed);
            let is_last_of_all =
                || surveys.iter().flatten().all(|it| it.ladders[0].cells.len() <= usize::from(round) + 1);
            if last_excess <= 1.0 && (last.is_some() || is_last_of_all()) {
                let above = self.bands.last().map_or(f32::INFINITY, |band| band.lowest);
                return self.decide(goal.band(&leaders, round + 1, above));
            }
            self.round += 1;
            self.floor = last.map_or(self.floor, |last| last.merit);
        }
    }

    fn ask(&self, places: Vec<usize>, rounds: u8) -> Ruling {
        Ruling::Ask(places, self.brief(NextPass::Scan { rounds, floor: self.floor }))
    }

    fn decide(&mut self, band: Band) -> Ruling {
        self.bands.push(band);
        self.round = 0;
        self.floor = f32::NEG_INFINITY;
        Ruling::Decided(band)
    }

    /// Asks for the members of the bands so far, and nothing else.
    pub fn members(&self) -> Brief {
        self.brief(NextPass::Skip)
    }

    /// Asks for those and opens a further pass, unless the bands cover every score.
    pub fn next_pass(&self) -> Option<Brief> {
        self.bands
            .last()
            .is_none_or(|band| band.lowest > f32::NEG_INFINITY)
            .then(|| self.brief(NextPass::Guess))
    }

    fn brief(&self, next_pass: NextPass) -> Brief {
        Brief { bands: self.bands.clone(), next_pass }
    }
}
