//! `tidemark status`.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use indicatif::HumanBytes;
use tidemark_client::{
    Client, ClientOptions,
    api::{
        AfterLoss, Headroom, IndexStatus, MigrationStatus, NodeRole, NodeState, NodeStatus, SplitPhase,
        SplitStatus, Status, ZoneShortfall,
    },
};
use tidemark_core::Index;
use tidemark_env::{Clock, SystemClock};

use super::output::{Format, inert, or_dash, table};

const LATE: Duration = Duration::from_secs(5);

/// For each dimension of a stored dense vector.
const DENSE_BITS: u8 = 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args) -> Result<()> {
    args.format.print(&Client::new(&args.client)?.status().await?, describe)
}

fn describe(status: &Status) -> String {
    let indexes = status.indexes.iter().map(|(index, of)| {
        [
            index.to_string(),
            of.documents.to_string(),
            of.saved_commit.to_string(),
            of.readable_commit.to_string(),
            of.oldest_commit.to_string(),
            format!("{} ms{}", of.lag_ms, if of.throttled { ", throttled" } else { "" }),
            or_dash(of.source_time),
            or_dash(of.leader.as_ref()),
        ]
    });
    let nodes = status.nodes.iter().map(|node| {
        [
            node.address.clone(),
            format!("{}{}", node.role, if node.voter { ", voter" } else { "" }),
            part_in_split(node, status).unwrap_or_else(|| or_dash(node.partition)),
            or_dash(node.zone.as_ref()),
            or_dash(node.queue_wait_ms.map(|wait| format!("{wait} ms"))),
            or_dash(node.delay_ms.map(|delay| format!("{delay:.1} ms"))),
            or_dash(node.lag_ms.map(|lag| format!("{lag} ms"))),
            or_dash(node.disk_free_bytes.map(HumanBytes)),
            or_dash(node.warnings),
            or_dash(node.version.as_deref().map(inert)),
            match (node.draining, node.drained) {
                (_, true) => format!("{}, drained", node.state),
                (true, _) => format!("{}, draining", node.state),
                _ => node.state.to_string(),
            },
        ]
    });
    let vectors = [
        ("dense", status.dense_dims, DENSE_BITS, status.models.as_ref().map(|models| &models.dense)),
        (
            "token",
            status.token_dims,
            status.token_bits.into(),
            status.models.as_ref().map(|models| &models.token),
        ),
    ];
    let vectors = vectors.map(|(index, dims, bits, model)| {
        [index.into(), dims.to_string(), bits.to_string(), or_dash(model.map(|it| &it.name))]
    });
    let mut parts = vec![
        table(["index", "documents", "saved", "readable", "oldest", "lag", "source time", "leader"], indexes),
        table(["vectors", "dimensions", "bits", "model"], vectors),
        table(
            [
                "node",
                "role",
                "partition",
                "zone",
                "queue",
                "delay",
                "lag",
                "disk free",
                "warnings",
                "version",
                "state",
            ],
            nodes,
        ),
    ];
    let lack_zones = status.zone_shortfalls.iter().any(|it| it.partition.is_none());
    parts.extend(status.headroom.as_ref().map(|headroom| describe_headroom(headroom, lack_zones)));
    parts.extend(status.nodes.iter().filter_map(|node| waiting_drain(node, &status.nodes, status.replicas)));
    parts.extend(status.closed.iter().map(|closed| format!("Searches are refused: {}.", closed.message)));
    parts.extend((status.doubts > 0).then(|| super::doubts::summary(status.doubts)));
    parts.extend((status.doubts_of_upgrade > 0).then(|| {
        format!(
            "The upgrade withholds {} of them, which an earlier release had veiled or found public, and has destroyed none. Some \
             may have been shown before. `tidemark seals settle ID --public` releases one. If that is refused, have it sent under \
             a higher revision. {}.",
            status.doubts_of_upgrade,
            super::doubts::WHOLE
        )
    }));
    parts.extend(status.awaiting_adoption.iter().map(|node| {
        format!("{node} last followed other voters. If those are lost for good, run `tidemark admin adopt`.")
    }));
    parts.extend(status.zone_shortfalls.iter().map(describe_shortfall));
    parts.extend(status.indexes.iter().filter_map(|(index, of)| describe_lost_batches(index, of)));
    parts.extend(describe_throttles(status));
    parts.extend(describe_archive(status));
    parts.push(super::level::describe(status));
    parts.extend(status.nodes.iter().filter_map(describe_migration));
    parts.extend(status.split.as_ref().map(describe_split));
    parts.extend(status.indexes.iter().filter_map(|(index, of)| describe_late_writer(index, of)));
    parts.join("\n\n")
}

/// A full disk stops all three indexes, and is named once.
fn describe_throttles(status: &Status) -> Vec<String> {
    let mut causes = Vec::from_iter(status.indexes.values().filter_map(|it| it.throttled_because.as_ref()));
    causes.dedup();
    causes.into_iter().map(|cause| format!("Puts get this answer: {}.", inert(cause))).collect()
}

fn describe_headroom(Headroom { load, shard, zone }: &Headroom, voters_lack_zones: bool) -> String {
    let line = |kind, AfterLoss { lost, partition, load, survives }: &AfterLoss| {
        let (lost, pool) =
            (inert(lost), partition.map_or("the gateways".into(), |it| format!("partition {it}")));
        match load.map(|load| 100.0 * load) {
            Some(load) if *survives => {
                format!("\nIt would survive the loss of any {kind}, at up to {load:.0}%.")
            }
            Some(load) => format!(
                "\nIt would not survive the loss of {kind} {lost}, which would put {pool} at {load:.0}%. Add nodes there."
            ),
            None => format!(
                "\nIt would not survive the loss of {kind} {lost}, which would leave {pool} with no node."
            ),
        }
    };
    // Headroom counts only shards and gateways.
    let zone = zone
        .as_ref()
        .filter(|zone| !(zone.survives && voters_lack_zones))
        .map(|zone| line("zone", zone))
        .unwrap_or_default();
    format!("The load is {:.0}% of the capacity.{}{zone}", 100.0 * load, line("shard", shard))
}

fn describe_lost_batches(index: Index, status: &IndexStatus) -> Option<String> {
    (status.lost_batches > 0).then(|| {
        format!(
            "No running log node has some of the {index} index's puts. Run `tidemark admin lost-batches`."
        )
    })
}

/// The writer that is furthest behind, if that is by enough to matter.
fn describe_late_writer(index: Index, status: &IndexStatus) -> Option<String> {
    let writer = status.writers.iter().min_by_key(|writer| writer.complete_through)?;
    let late = Duration::from_secs(SystemClock.now().millis_since(writer.complete_through) / 1000);
    let (name, time) = (inert(&writer.name), humantime::format_duration(late));
    (late >= LATE)
        .then(|| format!("The writer {name} of the {index} index is {time} behind, and so are all searches."))
}

fn part_in_split(node: &NodeStatus, status: &Status) -> Option<String> {
    let split = status.split.as_ref()?;
    let shard = split.shards.iter().find(|shard| shard.address == node.address)?;
    Some(format!("{} {}", if split.phase == SplitPhase::Filling { "new" } else { "old" }, shard.partition))
}

pub fn describe_split(SplitStatus { phase, from, to, shards }: &SplitStatus) -> String {
    let ready = shards.iter().filter(|shard| shard.ready).count();
    let progress = match phase {
        SplitPhase::Filling if shards.is_empty() => "it is looking for free shards that have room".into(),
        SplitPhase::Filling if ready < shards.len() => {
            format!("{ready} of {} new replicas are ready", shards.len())
        }
        SplitPhase::Filling => format!(
            "{ready} new replicas are ready. It switches once they keep up, and each new partition has enough copies and zones"
        ),
        SplitPhase::Other => "it is in a phase that only a newer program knows".into(),
        SplitPhase::Retiring => "the new ones serve. The old ones' shards are free once each new one has enough copies and zones; if one \
            stays short, start another shard with room".into(),
    };
    format!("The cluster is being split from {from} to {to} partitions: {progress}.")
}

fn describe_migration(NodeStatus { address, migration, .. }: &NodeStatus) -> Option<String> {
    let MigrationStatus { rows, rows_left, lacking_bytes } = (*migration)?;
    let progress = format!(
        "{address} is rebuilding its keyword index for this version: {rows_left} of {rows} rows are left."
    );
    Some(match lacking_bytes {
        0 => progress,
        _ => format!("{progress} It waits for {} more free disk.", HumanBytes(lacking_bytes)),
    })
}

/// Only while a replica has been away or behind for long enough to need it.
fn describe_archive(status: &Status) -> Option<String> {
    let logs = || status.indexes.values().filter_map(|index| index.log.as_ref());
    let archived_bytes =
        Some(logs().map(|log| log.archived_bytes).sum::<u64>()).filter(|&bytes| bytes > 0)?;
    Some(format!(
        "The log keeps the last {} s for replicas that are away or behind, in {} MiB. It has room for {} MiB more.",
        logs().map(|log| log.kept_ms).min()? / 1000,
        archived_bytes.div_ceil(1 << 20),
        logs().map(|log| log.room_bytes).min()? >> 20,
    ))
}

fn describe_shortfall(ZoneShortfall { partition, zones, wanted }: &ZoneShortfall) -> String {
    match partition {
        Some(partition) => format!(
            "Partition {partition} is ready in {zones} of {wanted} zones. If that lasts, start a shard in a zone that is missing."
        ),
        None => format!(
            "The voters are ready in {zones} of {wanted} zones, so the loss of one may take most of them. If that lasts, start a \
             log node in a zone that has none, or the fewest."
        ),
    }
}

/// Says so if the node is draining and no other has been given its work, since it would wait for ever.
fn waiting_drain(node: &NodeStatus, nodes: &[NodeStatus], replicas: u16) -> Option<String> {
    if !node.draining {
        return None;
    }
    let staying = || nodes.iter().filter(|other| !other.draining && other.state != NodeState::Down);
    let has_zones = |role, count| {
        let kept = nodes.iter().filter(|other| other.role == role && !other.draining);
        BTreeSet::from_iter(kept.map(|other| &other.zone)).len() >= count
    };
    let work = match node.partition {
        Some(partition) => {
            let holders = staying().filter(|other| other.partition == node.partition).count();
            let mut zones =
                staying().filter(|other| other.partition == node.partition).map(|other| &other.zone);
            let first = zones.next();
            let is_second_zone = first != Some(&node.zone) && zones.all(|zone| Some(zone) == first);
            if holders < replicas.into() {
                Some(format!("partition {partition}; start another shard"))
            } else {
                (is_second_zone && replicas > 1 && has_zones(NodeRole::Shard, 2)).then(|| {
                    format!("partition {partition} in a second zone; start another shard in its zone")
                })
            }
        }
        None => {
            // A successor shows as a voter from the moment it is chosen, which makes the voters an even number.
            let is_handing_over = nodes.iter().filter(|other| other.voter).count().is_multiple_of(2);
            let has_spare = staying().any(|other| other.role == NodeRole::Log && !other.voter);
            // A spare that has not been chosen would give one zone most of the voters.
            let place = if has_spare { " in its zone" } else { "" };
            (node.voter && !is_handing_over && (!has_spare || has_zones(NodeRole::Log, 3)))
                .then(|| format!("its vote; start another log node{place}"))
        }
    }?;
    Some(format!("{} is draining, but no node has taken {work}, or undrain it.", inert(&node.address)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(role: NodeRole, partition: Option<u16>, voter: bool, draining: bool) -> NodeStatus {
        let (address, state) = ("a:1".into(), NodeState::Ready);
        NodeStatus {
            address,
            role,
            partition,
            state,
            zone: None,
            disk_bytes: None,
            migration: None,
            version: None,
            newest_level: None,
            queue_wait_ms: None,
            delay_ms: None,
            lag_ms: None,
            disk_free_bytes: None,
            disk_total_bytes: None,
            warnings: None,
            stolen_ms: None,
            draining,
            drained: false,
            voter,
        }
    }

    #[test]
    fn a_drain_with_no_successor_says_what_to_start() {
        let shard = |partition, draining| node(NodeRole::Shard, Some(partition), false, draining);
        let log = |voter, draining| node(NodeRole::Log, None, voter, draining);
        let of_first = |nodes: &[NodeStatus]| waiting_drain(&nodes[0], nodes, 1);

        assert!(of_first(&[shard(0, true), shard(1, false)]).unwrap().contains("start another shard"));
        assert!(of_first(&[log(true, true)]).unwrap().contains("start another log node"));
        assert_eq!(of_first(&[shard(0, false)]), None);
        assert_eq!(of_first(&[shard(0, true), shard(0, false)]), None);
        assert_eq!(of_first(&[log(true, true), log(false, false)]), None);
        assert_eq!(of_first(&[log(true, true), log(true, false)]), None);
        assert_eq!(of_first(&[log(false, true), log(true, false)]), None);
    }
}
