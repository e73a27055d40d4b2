//! Random histories of one filing, with late and repeated puts and decisions. The judge knows texts and people's words, and no
//! nonces.

use std::{collections::BTreeSet, sync::Arc};

use proptest::prelude::*;
use tidemark_core::{
    Commit, Condition, Digest, DocKey, Doubt, Filter, PutVersion, Revision, Scalar, Timestamp,
};
use tidemark_seals::*;

/// Its revision, its docket, and which draft it is. Only the docket `open` has no rule.
type Text = (u64, &'static str, u8);

#[derive(Clone, Copy, Debug)]
enum Step {
    Put(Text),
    /// Makes the rule with this `through`, or for ever, and sweeps for it.
    Rule(Option<u64>),
    /// An admin decides on the filing as it is. The decision is on its way until the next [`Self::Land`].
    Release,
    Seal,
    /// Saves one of the decisions so far, perhaps again.
    Land(usize),
}

fn step() -> impl Strategy<Value = Step> {
    let text = (1..4u64, prop::sample::select(&["d", "d", "D", "open"][..]), 0..2u8);
    prop_oneof![
        6 => text.prop_map(Step::Put),
        2 => prop::option::of(1..3u64).prop_map(Step::Rule),
        3 => Just(Step::Release),
        1 => Just(Step::Seal),
        4 => any::<usize>().prop_map(Step::Land),
    ]
}

fn digest((_, docket, draft): Text) -> Digest {
    Digest::of(&draft.to_string(), docket)
}

/// A rule's `through`, and a text that it has met.
type Meeting = (u64, Text);

#[derive(Clone)]
struct Decision {
    settlement: Settlement,
    text: Text,
    known: BTreeSet<Meeting>,
}

#[derive(Default)]
struct World {
    book: OrderBook,
    /// The last is held.
    rows: Vec<Text>,
    doubts: BTreeSet<Doubt>,
    released: BTreeSet<u64>,
    sealed: u64,
    decisions: Vec<Decision>,
    met: BTreeSet<Meeting>,
    landed: Vec<Decision>,
}

impl World {
    fn open(&self) -> Vec<Doubt> {
        let is_open = |it: &&Doubt| !self.released.contains(&it.nonce) && it.through.0 > self.sealed;
        self.doubts.iter().filter(is_open).cloned().collect()
    }

    fn shows(&self, revision: u64) -> bool {
        revision > self.sealed && self.open().iter().all(|it| it.through.0 < revision)
    }

    fn test(&mut self, text @ (revision, docket, _): Text) {
        let fields = &format!(r#"{{"docket": "{docket}"}}"#);
        let row = Row { key: DocKey::of("a"), version: PutVersion::whole(Revision(revision)), fields };
        self.doubts.extend(self.book.orders().catch(&row, || digest(text), None));
        let rules = self.book.standing().filter(|_| docket != "open");
        self.met.extend(rules.map(|it| (it.order.extent.through().0, text)));
    }

    fn decide(&mut self, decide: impl Fn(Case, Revision) -> Option<Settlement>) {
        let Some(&text) = self.rows.last().filter(|it| it.0 > self.sealed && !self.shows(it.0)) else {
            return;
        };
        let case =
            Case { key: DocKey::of("a"), doubts: &self.open(), text: Some((Revision(text.0), digest(text))) };
        let known = self.met.clone();
        self.decisions.extend(decide(case, Revision(text.0)).map(|settlement| Decision {
            settlement,
            text,
            known,
        }));
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Put(text) => {
                self.rows.extend(Some(text).filter(|_| self.rows.last().is_none_or(|held| held.0 <= text.0)));
                self.test(text);
            }
            Step::Rule(through) => {
                let filter = Arc::new(Filter(vec![(
                    "docket".into(),
                    Condition::AnyOf(vec![Scalar::Text("d".into())]),
                )]));
                let extent = through.map_or(Extent::Forever, |it| Extent::Through(Revision(it)));
                let now = Moment {
                    commit: Commit(1),
                    time: Timestamp(1),
                    edition: 1,
                    shown_through: None,
                    is_earlier: false,
                    lifts_for_good: true,
                };
                self.book
                    .change(&OrderChange::Place { filter, extent, nonce: through.unwrap_or(0) }, now)
                    .unwrap();
                let unsealed = Vec::from_iter(self.rows.iter().copied().filter(|it| it.0 > self.sealed));
                unsealed.into_iter().for_each(|text| self.test(text));
            }
            Step::Release => self.decide(|case, _| case.release()),
            Step::Seal => self.decide(|case, revision| Some(case.seal(revision))),
            Step::Land(_) if self.decisions.is_empty() => {}
            Step::Land(number) => {
                let decision = self.decisions[number % self.decisions.len()].clone();
                let Settlement { sealed, withheld, released } = decision.settlement.clone();
                self.sealed = self.sealed.max(sealed.unwrap_or_default().0);
                self.doubts.extend(withheld);
                self.released.extend(released.iter().map(|it| it.nonce));
                self.landed.push(decision);
            }
        }
    }

    /// A revision that is shown shows the vectors of any of its texts.
    fn check(&self) {
        let releases = || self.landed.iter().filter(|it| it.settlement.sealed.is_none());
        for revision in (1..5).filter(|&it| self.shows(it)) {
            for meeting @ &(_, text) in self.met.iter().filter(|(through, _)| revision <= *through) {
                let has_word = releases().any(|it| it.text.0 <= revision && it.known.contains(meeting));
                assert!(has_word, "revision {revision} is shown, and nobody has released it since {text:?}");
                let is_public = releases().any(|it| it.text == text);
                assert!(text.0 != revision || is_public, "{text:?} was caught, and its revision is shown");
            }
            for sealed in self.landed.iter().filter_map(|it| it.settlement.sealed) {
                let has_word = releases().any(|it| sealed.0 < it.text.0 && it.text.0 <= revision);
                assert!(has_word, "revision {revision} follows a sealed one, and nobody has released it");
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, ..ProptestConfig::default() })]

    #[test]
    fn nothing_that_was_caught_is_shown_without_a_word_and_a_higher_revision_can_be_released_for_good(
        steps in prop::collection::vec(step(), 1..25),
    ) {
        let mut world = World::default();
        for &step in &steps {
            world.take(step);
            world.check();
        }
        world.take(Step::Put((4, "d", 0)));
        world.decisions.clear();
        world.take(Step::Release);
        world.take(Step::Land(0));
        let rows = world.rows.clone();
        for text in rows.into_iter().filter(|it| it.0 > world.sealed).collect::<Vec<_>>() {
            world.take(Step::Put(text));
        }
        world.check();
        prop_assert!(world.shows(4));
    }
}
