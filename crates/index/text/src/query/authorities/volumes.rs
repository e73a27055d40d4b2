//! Keeps a page mark from passing for a citation's volume, as the `*384` of `424 *384 U. S. 1` would.
//!
//! The index lists that number as an aside. So it does the true volume in Markdown's `*Roe v. Wade, *410 U.S. 113`. What tells the
//! two apart is the number before a page mark, and an index finds that only by asking for every volume.

use tidemark_core::Level;

use super::name_patterns::NamePatterns;
use crate::{Condition, Demand, Mark, Marks, Pattern, Query, Slot, Term};

/// A reporter begins a new series after this.
const MOST_VOLUMES: u32 = 999;
/// Hardly any filing has more.
const MOST_FOOTNOTES: u32 = 250;

/// The slots of a citation that begins with its volume.
fn citation<'p>(pattern: &'p Pattern, terms: &[Term]) -> Option<&'p [Slot]> {
    match pattern {
        Pattern::Either(orders) => citation(orders.first()?, terms),
        Pattern::Spelled(slots) => {
            let first = &terms[*slots.first()?.spellings.first()?.first()?];
            (first.text.parse::<u32>().is_ok() && slots.iter().any(|slot| slot.is_page)).then_some(slots)
        }
        _ => None,
    }
}

/// That a text which has the citation does not have it only with another volume before an aside.
fn guard(slots: &[Slot], terms: &[Term], any_volume: &Slot) -> Condition {
    let with_volume = |slots: &[Slot], has: Marks, lacks: Marks| {
        let mut own = slots.to_vec();
        let words = own[0].spellings[0].len();
        own[0].demands.resize(words, Demand::default());
        let first = &mut own[0].demands[0];
        *first = Demand { has: first.has | has, lacks: first.lacks | lacks };
        Condition::Has(Pattern::Spelled(own))
    };
    let aside = Marks::of(Mark::Aside);
    // The second changes no answer. It spares nearly every text the last, which reads a thousand lists.
    let mut ways = vec![
        with_volume(slots, Marks::NONE, aside),
        Condition::Not(Box::new(with_volume(slots, aside, Marks::NONE))),
    ];
    // The `1` of `2 Dall. 419, 1 L.Ed. 440` is an aside too, if it may call a footnote. Then the text has that note's number.
    let volume = slots[0].spellings[0][0];
    if terms[volume].text.parse().is_ok_and(|it: u32| it <= MOST_FOOTNOTES) {
        ways.push(with_volume(&[Slot::of(vec![vec![volume]])], Marks::NONE, aside));
    }
    let after_volume = Pattern::Spelled([std::slice::from_ref(any_volume), slots].concat());
    ways.push(Condition::Not(Box::new(Condition::Has(after_volume))));
    Condition::Any(ways)
}

fn guarded(condition: &Condition, terms: &[Term], any_volume: &mut impl FnMut() -> Slot) -> Condition {
    let mut each = |parts: &[Condition]| parts.iter().map(|it| guarded(it, terms, any_volume)).collect();
    match condition {
        Condition::All(parts) => Condition::All(each(parts)),
        Condition::Any(parts) => Condition::Any(each(parts)),
        Condition::Not(inner) => Condition::Not(Box::new(guarded(inner, terms, any_volume))),
        Condition::Has(pattern) => {
            let sides =
                if let Pattern::Chain(sides, _) = pattern { sides } else { std::slice::from_ref(pattern) };
            let guards =
                sides.iter().filter_map(|it| citation(it, terms)).map(|it| guard(it, terms, &any_volume()));
            let mut all = Vec::from_iter([condition.clone()].into_iter().chain(guards));
            if all.len() == 1 { all.remove(0) } else { Condition::All(all) }
        }
    }
}

impl Query {
    /// The same query, in which no page mark passes for a volume. Nothing, if it has no citation.
    ///
    /// It has a thousand more terms, so it is for counts and lists, where one filing too many is a wrong answer.
    pub fn with_true_volumes(&self) -> Option<Self> {
        let condition = self.condition.as_ref().filter(|_| Level::in_force() >= Level::L8)?;
        let (mut terms, mut slot) = (self.terms.clone(), None);
        let mut any_volume = || {
            let numbers = || Vec::from_iter((1..=MOST_VOLUMES).map(|it| it.to_string()));
            slot.get_or_insert_with(|| NamePatterns::new(&mut terms).slot(&numbers(), true)).clone()
        };
        let condition = Some(guarded(condition, &self.terms, &mut any_volume));
        slot.is_some().then(|| Self { terms, condition, ..self.clone() })
    }
}
