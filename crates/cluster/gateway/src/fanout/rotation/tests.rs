use proptest::prelude::*;
use tidemark_core::Commit;

use super::*;

/// Decides once a mark for each step, and returns the last decision. "-" is a replica that is not answering.
fn after(steps: &[&[&str]]) -> (String, Vec<bool>) {
    after_with_log_at("0.0.0", steps)
}

fn after_with_log_at(saved: &str, steps: &[&[&str]]) -> (String, Vec<bool>) {
    let mut now = Instant::now();
    let mut rotation = Rotation::new(1, now);
    let decisions = steps.iter().map(|replicas| {
        now += MARK_EVERY;
        rotation.decide(
            &[replicas.iter().map(|applied| applied.parse().ok()).collect()],
            saved.parse().unwrap(),
            now,
        )
    });
    let mut last = decisions.collect::<Vec<_>>().pop().unwrap();
    (last.watermark.to_string(), last.in_rotation.remove(0))
}

#[test]
fn the_watermark_waits_briefly_for_a_replica_and_then_leaves_it_behind() {
    let (even, ahead): (&[&str], &[&str]) = (&["5.5.5", "5.5.5"], &["5.9.5", "5.5.5"]);
    assert_eq!(after(&[even, ahead]), ("5.5.5".into(), vec![true, true]));
    assert_eq!(after(&[even, ahead, ahead]), ("5.9.5".into(), vec![true, false]));
    assert_eq!(after(&[even, ahead, ahead, &["6.9.5", "5.9.5"]]), ("5.9.5".into(), vec![true, true]));
}

#[test]
fn a_replica_that_always_trails_a_little_comes_back() {
    let mut now = Instant::now();
    let mut rotation = Rotation::new(1, now);
    let decisions = (2u64..12).map(|newest| {
        now += MARK_EVERY / 3;
        let applied = |behind: u64| Some(Commits::from_fn(|_| Commit(newest - behind)));
        rotation
            .decide(&[vec![applied(0), applied(2).filter(|_| newest > 4)]], Commits::default(), now)
            .in_rotation[0][1]
    });
    assert_eq!(decisions.skip_while(|back| !back).filter(|back| *back).count(), 6);
}

#[test]
fn the_watermark_goes_back_when_only_a_lagging_replica_is_left() {
    let ahead: &[&str] = &["9.9.9", "5.5.5"];
    assert_eq!(after(&[ahead, ahead, &["-", "5.5.5"]]), ("5.5.5".into(), vec![false, true]));
}

#[test]
fn while_all_replicas_trail_the_log_only_one_that_is_much_further_behind_leaves() {
    let (even, apart): (&[&str], &[&str]) = (&["5.5.5"; 3], &["500.5.5", "450.5.5", "300.5.5"]);
    let with_log_at = |saved| after_with_log_at(saved, &[even, apart, apart]);
    assert_eq!(with_log_at("700.5.5"), ("450.5.5".into(), vec![true, true, false]));
    assert_eq!(with_log_at("510.5.5"), ("500.5.5".into(), vec![true, false, false]));
}

#[test]
fn a_crowded_partition_keeps_a_laggard_for_a_few_seconds_and_no_longer() {
    assert_eq!(kept_after(Rotation::note_crowded), Vec::from_iter(5..30 + MARKS_KEPT as u64));
}

#[test]
fn a_busy_partition_keeps_a_laggard_before_it_is_crowded() {
    assert_eq!(kept_after(Rotation::note_busy), Vec::from_iter(5..=30 + BUSY_MARKS as u64));
}

/// The marks at which a replica that stops at 30 is in the rotation.
fn kept_after(note: fn(&mut Rotation, usize, Instant)) -> Vec<u64> {
    let mut now = Instant::now();
    let mut rotation = Rotation::new(1, now);
    let mut kept = Vec::new();
    for newest in 5..60 {
        now += MARK_EVERY;
        if newest == 30 {
            note(&mut rotation, 0, now);
        }
        let applied = [newest, newest.min(30)].map(|commit| Some(Commits::from_fn(|_| Commit(commit))));
        let decision = rotation.decide(&[applied.into()], Commits::default(), now);
        kept.extend(decision.in_rotation[0][1].then_some(newest));
    }
    kept
}

#[test]
fn every_replica_serves_a_few_gateways() {
    for (replicas, gateways) in [(1, 1), (3, 2), (3, 40), (100, 1), (100, 7), (100, 150)] {
        let mut users = vec![0; replicas];
        (0..gateways)
            .flat_map(|gateway| followed(replicas, gateway, gateways))
            .for_each(|n| users[n % replicas] += 1);
        let (fewest, most) = (users.iter().min().unwrap(), users.iter().max().unwrap());
        assert!(*fewest >= 1 && most - fewest <= 1, "{replicas} replicas, {gateways} gateways: {users:?}");
    }
}

proptest! {
    #[test]
    fn every_replica_in_rotation_can_serve_the_watermark(
        steps in prop::collection::vec(
            prop::collection::vec(prop::collection::vec(prop::option::of([0u64..9, 0..9, 0..9]), 3), 2),
            1..12,
        ),
        saved in [0u64..40, 0..40, 0..40],
    ) {
        let mut now = Instant::now();
        let mut rotation = Rotation::new(2, now);
        let mut previous = Commits::default();
        for step in steps {
            let commits = |numbers: [u64; 3]| Commits::from_fn(|index| Commit(numbers[index as usize]));
            let applied: Vec<Vec<_>> = step.iter().map(|p| p.iter().map(|r| r.map(commits)).collect()).collect();
            now += MARK_EVERY / 2;
            let decision = rotation.decide(&applied, commits(saved), now);
            for (replicas, chosen) in applied.iter().zip(&decision.in_rotation) {
                prop_assert_eq!(chosen.contains(&true), replicas.iter().any(Option::is_some));
                for (applied, _) in replicas.iter().zip(chosen).filter(|(_, chosen)| **chosen) {
                    prop_assert!(applied.unwrap().reaches(&decision.watermark));
                }
            }
            if applied.iter().all(|replicas| replicas.iter().flatten().any(|applied| applied.reaches(&previous))) {
                prop_assert!(decision.watermark.reaches(&previous));
            }
            previous = decision.watermark;
        }
    }
}
