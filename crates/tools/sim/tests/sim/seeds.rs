//! The quick set of seeds, through the program that runs the long one.

use std::process::{Command, Output};

fn simulator(arguments: &[&str]) -> String {
    let Output { status, stdout, stderr } =
        Command::new(env!("CARGO_BIN_EXE_tidemark-sim")).args(arguments).output().unwrap();
    let printed = String::from_utf8(stdout).unwrap();
    assert!(status.success(), "{status}\n{printed}{}", String::from_utf8_lossy(&stderr));
    printed
}

#[test]
fn the_quick_seeds_pass_and_reach_the_rare_paths() {
    let summary = simulator(&["seeds", "0..32"]);
    for path in [
        "writes of unknown outcome that were saved",
        "can't write Raft's files",
        "changed a Raft group's members",
        "call SnapshotPart",
        "call RelayChanges",
        "shards with cold tombstones",
    ] {
        assert!(summary.contains(path), "no seed reached {path:?}:\n{summary}");
    }
}

#[test]
fn seal_rules_hold_under_the_faults() {
    let summary = simulator(&["seeds", "0..12", "--load", "rules"]);
    for path in ["seal rules made", "seal rules lifted", "hits judged against seal rules"] {
        assert!(summary.contains(path), "no seed reached {path:?}:\n{summary}");
    }
}

#[test]
fn stories_of_seals_and_corrections_end_rightly() {
    let summary = simulator(&["seeds", "0..6", "--load", "stories"]);
    for path in [
        "story hits that had to be shown",
        "story hits withheld from receipts",
        "story cursors followed",
        "story late copies",
        "story replicas that lag",
        "story sweeps left to the cluster",
        "story imports of seals",
        "story decisions public taken",
        "story decisions public refused",
        "story decisions whole taken",
        "story decisions sealed taken",
        "story hits that had to be shown of filings with a decision",
        "story seals of a cited revision that had expired",
    ] {
        assert!(summary.contains(path), "no seed reached {path:?}:\n{summary}");
    }
}

#[test]
fn the_cluster_comes_through_each_mishap() {
    let summary = simulator(&["seeds", "0..7", "--load", "mishaps"]);
    assert_eq!(summary.matches(" mishap ").count(), 7 * 2, "each should begin and end:\n{summary}");
    assert!(summary.contains("reads repeated") && summary.contains("read with their sessions"), "{summary}");
}

#[test]
fn a_seed_replays_exactly() {
    let runs =
        ["100", "100", "101", "101"].map(|seed| simulator(&["replay", seed, "--log", "debug,history=trace"]));
    assert!(runs[0] == runs[1] && runs[2] == runs[3], "two runs of one seed differ");
    assert!(runs[0] != runs[2] && runs[0].contains("fault ") && runs[0].contains("\"hits\""));
}

/// That scenario prints how many searches each of its 21 keys got, which any change in the order of tasks shifts.
#[test]
fn a_scenario_replays_exactly() {
    let scenario = "overload::an_analyst_and_deletes_get_through_a_flood_of_many_keys";
    let runs = [(); 2].map(|()| {
        let mut tests = Command::new(std::env::current_exe().unwrap());
        String::from_utf8(tests.args(["--exact", scenario, "--nocapture"]).output().unwrap().stderr).unwrap()
    });
    assert_eq!(runs[0].matches("answered").count(), 21, "{}", runs[0]);
    assert_eq!(runs[0], runs[1]);
}

#[test]
fn printing_the_log_does_not_change_a_run() {
    let outcome: tidemark_sim::Outcome = serde_json::from_str(&simulator(&["outcome", "102"])).unwrap();
    assert!(simulator(&["replay", "102"]).contains(&format!("digest {:016x}", outcome.digest)));
}

#[test]
fn upgrades_end_under_the_faults() {
    let summary = simulator(&["seeds", "0..8", "--load", "upgrades"]);
    for path in ["nodes rolled back", "upgrades finished", "the shard has stopped serving"] {
        assert!(summary.contains(path), "no seed reached {path:?}:\n{summary}");
    }
}
