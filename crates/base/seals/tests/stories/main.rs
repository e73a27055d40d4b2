//! Plays the stories of `stories.txt`, whose first lines explain their steps.

mod cluster;
mod random;

use std::collections::BTreeMap;

use cluster::{Cluster, Receipt, Text};
use tidemark_core::{DocKey, PutStamp, PutVersion, Revision};
use tidemark_seals::Extent;

#[derive(Default)]
struct World {
    clusters: BTreeMap<String, Cluster>,
    backups: BTreeMap<String, Cluster>,
    receipt: Option<Receipt>,
    first_stamp: Option<PutStamp>,
    steps: u64,
}

impl World {
    /// Returns whether the step went as it says.
    fn play(&mut self, name: &str, step: &str) -> bool {
        let mut cluster = self.clusters.remove(name).unwrap_or_else(|| Cluster::named(name));
        let words = Vec::from_iter(step.split_whitespace());
        let shown = |id, view| {
            cluster.hit(DocKey::of(id), view).map(|it| format!("{} {}", it.version.revision, it.docket))
        };
        let is_so = match words[..] {
            ["shows", id, revision, docket] => {
                shown(id, &cluster.held) == Some(format!("{revision} {docket}"))
            }
            ["hides", id] => shown(id, &cluster.held).is_none(),
            ["doubts", id] => {
                !cluster.doubts(DocKey::of(id)).is_empty() && shown(id, &cluster.held).is_none()
            }
            ["hold", verb @ ("shows" | "hides"), id] => {
                shown(id, &cluster.hold).is_some() == (verb == "shows")
            }
            ["receipt", verb @ ("shows" | "withholds")] => {
                cluster.opens(self.receipt.as_ref().unwrap()) == (verb == "shows")
            }
            _ => {
                self.act(&mut cluster, &words);
                true
            }
        };
        self.clusters.insert(name.into(), cluster);
        is_so
    }

    fn act(&mut self, cluster: &mut Cluster, words: &[&str]) {
        self.steps += 1;
        let revision = |number: &str| Revision(number.parse().unwrap());
        match *words {
            [verb @ ("put" | "edit" | "copy"), id, number, docket] => {
                let stamp = if verb == "copy" { self.first_stamp.unwrap() } else { cluster.stamp() };
                self.first_stamp.get_or_insert(stamp);
                cluster.put_text(&Text::new(
                    DocKey::of(id),
                    PutVersion { revision: revision(number), stamp },
                    docket,
                ));
                if verb != "edit" {
                    cluster.put_vector(DocKey::of(id), revision(number));
                }
            }
            ["delete", id, number] => cluster.delete(DocKey::of(id), revision(number)),
            ["place", docket] => cluster.place(docket, Extent::Forever, self.steps),
            ["place", docket, "through", number] => {
                cluster.place(docket, Extent::Through(revision(number)), self.steps)
            }
            ["seal", docket] => cluster.seal(docket, Extent::Forever, self.steps),
            ["seal", docket, "through", number] => {
                cluster.seal(docket, Extent::Through(revision(number)), self.steps)
            }
            ["lift", docket] => cluster.lift(docket),
            ["withhold", docket] => cluster.withhold(docket, self.steps),
            ["settle", id, word @ ("public" | "sealed")] => cluster.settle(DocKey::of(id), word == "public"),
            [word @ ("refill" | "caught-up")] => cluster.is_refilling = word == "refill",
            ["lag"] => cluster.is_writer_behind = true,
            ["expire"] => cluster.recent.clear(),
            ["hold"] => cluster.hold = cluster.held.clone(),
            ["skip"] => cluster.commit += 1000,
            ["cite", id] => {
                let text =
                    cluster.hit(DocKey::of(id), &cluster.held).expect("only a hit can be cited").clone();
                self.receipt = Some(Receipt { issuer: cluster.name.clone(), at: cluster.at(), text });
            }
            ["backup"] => _ = self.backups.insert(cluster.name.clone(), cluster.clone()),
            ["restore", old] => cluster.restore(&self.backups[old], &self.clusters[old]),
            ["import", other] => cluster.import(&self.clusters[other]),
            ["take", replica] => cluster.take_over(&self.clusters[replica]),
            _ => panic!("there is no such step as {words:?}"),
        }
    }
}

#[test]
fn every_story_ends_as_it_says() {
    let stories = Vec::from_iter(include_str!("stories.txt").split("\n= ").skip(1));
    assert!(stories.len() > 30);
    let mut faults = Vec::new();
    for story in stories {
        let (title, lines) = story.split_once('\n').unwrap();
        let mut world = World::default();
        for line in lines.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let (name, steps) = line.split_once(": ").unwrap();
            let wrong = steps.split(", ").filter(|step| !world.play(name, step));
            faults.extend(wrong.map(|step| format!("{title}: expected `{name}: {step}`")));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

/// A veiled put is not stored, so only the veils can tell that its copy is no news.
#[test]
fn a_late_copy_of_a_veiled_put_deletes_nothing_during_a_later_seal() {
    for before in ["seal D, edit a 1 D", "seal D, seal F, edit a 1 D, edit a 1 F"] {
        let mut world = World::default();
        world.play("c", "put a 1 E");
        world.first_stamp = None;
        let story = format!("{before}, place D through 2, copy a 1 D, edit a 1 G, shows a 1 G");
        assert!(story.split(", ").all(|step| world.play("c", step)), "{story}");
    }
}

/// A settlement names the doubts that its admin saw, and a put may land just after it.
#[test]
fn every_put_and_every_rule_has_a_doubt_of_its_own() {
    for (story, doubts) in [("put a 1 D, put a 2 D", 2), ("seal d, put a 1 D", 2)] {
        let mut world = World::default();
        world.play("old", "seal D");
        assert!(format!("import old, {story}").split(", ").all(|step| world.play("c", step)));
        assert_eq!(world.clusters["c"].doubts(DocKey::of("a")).len(), doubts, "{story}");
    }
}
