//! How far the slowest partition has come. Searches are pinned there, so the log holds back its floor for it.

use tidemark_core::PerIndex;
use tidemark_wire::map::{Report, Served};

use super::Observations;
use crate::roster::Roster;

pub(super) fn served(roster: &Roster, seen: &Observations) -> PerIndex<Served> {
    let mut partitions = vec![Vec::<(bool, &Report)>::new(); roster.settings.partitions.into()];
    for (number, member) in roster.serving_members() {
        let report = seen.last_report(&member.address).filter(|report| report.partition == member.partition);
        if let Some(report) = report {
            let is_ready = report.ready && seen.live(&member.address).is_some();
            partitions[number].push((is_ready, report));
        }
    }
    let partitions = Vec::from_iter(partitions.iter().map(|replicas| {
        // A partition with no ready replica is served next by one of the others.
        let any_is_ready = replicas.iter().any(|(is_ready, _)| *is_ready);
        let serving = replicas.iter().filter(|(is_ready, _)| *is_ready == any_is_ready);
        of_partition(&Vec::from_iter(serving.map(|(_, report)| report.applied_ms)))
    }));
    PerIndex::from_fn(|index| Served {
        by_best_ms: partitions.iter().map(|it| it[index].by_best_ms).min().unwrap_or(0),
        by_all_ms: partitions.iter().map(|it| it[index].by_all_ms).min().unwrap_or(0),
    })
}

/// A search takes all three indexes from one replica. If each replica trails in some index, a gateway may choose any.
fn of_partition(replicas: &[PerIndex<u64>]) -> PerIndex<Served> {
    let furthest = PerIndex::from_fn(|index| replicas.iter().map(|it| it[index]).max().unwrap_or(0));
    let trails_ms = |replica: &PerIndex<u64>| replica.iter().map(|(index, ms)| furthest[index] - ms).max();
    let best_trails_ms = replicas.iter().filter_map(trails_ms).min().unwrap_or(0);
    PerIndex::from_fn(|index| Served {
        by_best_ms: furthest[index].saturating_sub(best_trails_ms),
        by_all_ms: replicas.iter().map(|it| it[index]).min().unwrap_or(0),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_that_trail_in_different_indexes_do_not_cover_for_each_other() {
        let replica = |dense, token| PerIndex { keyword: 100, dense, token };
        let dense = |replicas: &[_]| of_partition(replicas).dense;
        assert_eq!(dense(&[replica(20, 100), replica(100, 100)]), Served { by_best_ms: 100, by_all_ms: 20 });
        assert_eq!(dense(&[replica(20, 100), replica(100, 20)]), Served { by_best_ms: 20, by_all_ms: 20 });
    }
}
