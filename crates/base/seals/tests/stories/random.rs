//! Random histories, which writers deliver again to a second cluster.

use proptest::{collection::vec, prelude::*, sample::select};
use tidemark_core::{DocKey, PutVersion, Revision};
use tidemark_seals::Extent;

use crate::cluster::{Cluster, Text};

const IDS: [&str; 3] = ["a", "b", "c"];

#[derive(Clone, Copy, Debug)]
enum Event {
    /// A filing's next revision, in this docket.
    Edit(&'static str, &'static str),
    Seal(&'static str, Extent),
    Lift(&'static str),
    Expire,
}

fn events() -> impl Strategy<Value = Vec<Event>> {
    let docket = || select(&["D", "E", "F"]);
    let extent = prop_oneof![Just(Extent::Forever), (1..4u64).prop_map(|it| Extent::Through(Revision(it)))];
    let event = prop_oneof![
        8 => (select(&IDS), docket()).prop_map(|(id, docket)| Event::Edit(id, docket)),
        2 => (docket(), extent).prop_map(|(docket, extent)| Event::Seal(docket, extent)),
        1 => docket().prop_map(Event::Lift),
        2 => Just(Event::Expire),
    ];
    vec(event, 0..16)
}

/// The cluster that saw each event when it happened.
#[derive(Default)]
struct Origin {
    cluster: Cluster,
    texts: Vec<Text>,
    rules: Vec<&'static str>,
    /// The texts that were in a docket when it was sealed, whether or not they could still be read, and those that
    /// were sealed on arrival.
    covered: Vec<Text>,
}

impl Origin {
    fn live(&mut self, events: &[Event]) {
        for &event in events {
            match event {
                Event::Edit(id, docket) => {
                    let key = DocKey::of(id);
                    let revision = Revision(1 + self.texts.iter().filter(|it| it.key == key).count() as u64);
                    let text = Text::new(key, PutVersion { revision, ..PutVersion::default() }, docket);
                    deliver(&mut self.cluster, &text);
                    self.covered.extend(self.cluster.is_sealed(&text).then(|| text.clone()));
                    self.texts.push(text);
                }
                Event::Seal(docket, extent) => {
                    self.cluster.seal(docket, extent, self.cluster.commit);
                    self.rules.extend((extent == Extent::Forever).then_some(docket));
                    let covers = |it: &&Text| it.docket == docket && it.version.revision <= extent.through();
                    self.covered.extend(self.texts.iter().filter(covers).cloned());
                }
                Event::Lift(docket) if self.rules.contains(&docket) => {
                    self.rules.retain(|it| *it != docket);
                    self.cluster.lift(docket);
                }
                Event::Lift(_) => {}
                Event::Expire => self.cluster.recent.clear(),
            }
        }
    }

    fn sealed(&self) -> Vec<Text> {
        let is_sealed = |it: &&Text| self.covered.contains(it) || self.cluster.is_sealed(it);
        self.texts.iter().filter(is_sealed).cloned().collect()
    }

    /// Delivers the history, of which no sealed text may ever be shown. An admin's word must then show every public one.
    fn replay(&self, copy: &mut Cluster, sealed: &[Text]) {
        for text in &self.texts {
            deliver(copy, text);
            assert!(!sealed.contains(text) || shown(copy, text.key).is_none(), "a sealed put is shown");
        }
        for key in IDS.map(DocKey::of) {
            copy.settle(key, true);
            let public = shown(&self.cluster, key);
            assert!(public.is_none() || shown(copy, key) == public, "a public put is lost");
        }
    }
}

fn deliver(cluster: &mut Cluster, text: &Text) {
    let version = PutVersion { stamp: cluster.stamp(), ..text.version };
    cluster.put_text(&Text::new(text.key, version, &text.docket));
    cluster.put_vector(text.key, version.revision);
}

fn shown(cluster: &Cluster, key: DocKey) -> Option<Revision> {
    cluster.hit(key, &cluster.held).map(|it| it.version.revision)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(3000) })]

    #[test]
    fn a_move_shows_no_sealed_put_and_loses_no_public_one(before in events(), after in events()) {
        let (mut origin, mut copy) = (Origin::default(), Cluster::named("new"));
        origin.live(&before);
        copy.import(&origin.cluster);
        let mut sealed = origin.sealed();
        origin.live(&after);
        // The rules that were imported also bind the filings that came after the export.
        if !after.iter().any(|it| matches!(it, Event::Seal(..))) {
sealed.extend(origin.covered.clone());
        }
        origin.replay(&mut copy, &sealed);
    }

    #[test]
    fn rules_that_are_made_before_a_backfill_lose_no_public_put(mut history in events(), is_announced: bool) {
        let (mut origin, mut copy) = (Origin::default(), Cluster::named("new"));
        history.retain(|it| !matches!(it, Event::Lift(_) | Event::Seal(_, Extent::Through(_))));
        origin.live(&history);
        origin.rules.iter().for_each(|docket| copy.seal(docket, Extent::Forever, 1));
        (copy.is_refilling, copy.is_writer_behind) = (is_announced, !is_announced);
        origin.replay(&mut copy, &origin.covered);
    }
}
