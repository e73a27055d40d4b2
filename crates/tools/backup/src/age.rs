//! How fresh a backup's indexes were and who wrote to them, so that a restored index never claims to be fresher.

use futures::future::try_join_all;
use tidemark_core::{CommitStamp, Index, PerIndex, SlotRange, Timestamp};
use tidemark_wire::{
    log::{Awaited, RestoreTerms, StandIn},
    shard::{GapsWanted, Prepare},
};

use crate::{Backup, Cluster, error::Result};

/// What a restored cluster must know of its backup's commits.
pub(crate) struct Age {
    /// The time from which each index's staleness counted.
    pub complete_through: PerIndex<Timestamp>,
    pub awaited: PerIndex<Awaited>,
}

impl Age {
    /// Adds the writers of another moment.
    pub fn await_also(&mut self, mut writers: PerIndex<Awaited>) {
        for index in Index::ALL {
            match (&mut self.awaited[index], &mut writers[index]) {
                (Awaited::Writers(names), Awaited::Writers(more)) => names.append(more),
                (awaited, _) => *awaited = Awaited::Admin,
            }
        }
    }
}

impl Cluster {
    /// Whom a cluster that is restored from this one must hear from.
    pub(crate) async fn writers(&self) -> Result<PerIndex<Awaited>> {
        let mut all = PerIndex::from_fn(|_| Awaited::Admin);
        for index in Index::ALL {
            let status = self.sequencer(index).await?;
            let mut names = status.awaited;
            let awaits_nobody = names.is_empty();
            names.extend(status.writers.into_iter().map(|(name, _)| name));
            let awaits_admin = status.stand_ins.iter().any(|(stand_in, _)| match stand_in {
                // This cluster may itself be a restored one that still waits for an admin.
                StandIn::Backup => awaits_nobody,
                // The writers' watermarks may be past what is lost, or not yet restored.
                StandIn::Loss | StandIn::Restore(_) => true,
            });
            if !awaits_admin {
                all[index] = Awaited::Writers(names);
            }
        }
        Ok(all)
    }

    /// The age of commits that have just been put under a hold, from all that a search's staleness counts.
    /// `asked` is a time before them by this machine's clock.
    pub(crate) async fn age(&self, at: &PerIndex<CommitStamp>, asked: Timestamp) -> Result<Age> {
        let mut awaited = self.writers().await?;
        let allowances = &self.passed().await?.allowances;
        let gaps = GapsWanted { waivers: allowances.map(|it| it.waiver), ..GapsWanted::default() };
        let prepare = Prepare { at: at.map(|stamp| stamp.commit), query: None, gaps: Some(gaps) };
        let shares_of = async |mut rest: SlotRange| {
            let mut shares = Vec::new();
            while rest.start < rest.end {
                let (answered, share) = self.ask(rest.start, at, |_| prepare.clone()).await?;
                shares.push(share);
                rest.start = answered.end;
            }
            Result::<_>::Ok(shares)
        };
        let shares = try_join_all(self.slot_ranges().map(shares_of)).await?.concat();

        let complete_through = PerIndex::from_fn(|index| {
            let stamp = at[index];
            let vouched =
                stamp.source_time.map(|time| time.minus_millis(allowances[index].lead_ms(stamp.commit)));
            let missing_since = shares.iter().flat_map(|share| &share.gaps[index]).map(|gap| gap.since).min();
            // A restored filing is missing only since the restore, and the writers' return will not bring this one.
            if missing_since.is_some_and(|since| vouched.is_none_or(|vouched| since < vouched)) {
                awaited[index] = Awaited::Admin;
            }
            let ahead_ms = at.values().map(|stamp| stamp.time.millis_since(asked)).max().unwrap_or(0);
            let by_log = missing_since.map_or(stamp.time, |since| since.min(stamp.time));
            let oldest = vouched.map_or(by_log, |vouched| vouched.min(by_log));
            // Another index's clock stamped a missing filing's time.
            let lost_ms = allowances.values().map(|it| it.lost_since_ms(oldest)).max().unwrap_or(0);
            oldest.minus_millis(lost_ms).min(by_log.minus_millis(ahead_ms))
        });
        Ok(Age { complete_through, awaited })
    }
}

impl Backup {
    /// Each index's puts are complete up to this time of the source. A follower adds none.
    pub fn complete_through(&self) -> PerIndex<Timestamp> {
        let by_stamp =
            |stamp: &CommitStamp| stamp.source_time.map_or(stamp.time, |source| source.min(stamp.time));
        self.seals.complete_through.unwrap_or(self.manifest.at.map(by_stamp))
    }

    /// Adds the writers that have begun since the backup, which has none of their puts.
    pub(crate) async fn await_later_writers(&mut self, cluster: &Cluster) -> Result<()> {
        let Some(awaited) = &mut self.seals.writers else { return Ok(()) };
        for index in Index::ALL {
            if let Awaited::Writers(names) = &mut awaited[index] {
                let writers = cluster.sequencer(index).await?.writers;
                names.extend(writers.into_iter().map(|(name, _)| name));
            }
        }
        Ok(())
    }

    /// Closes `cluster`, and makes each index count as no fresher than this backup until its writers are back.
    pub(crate) async fn begin_restore(&self, cluster: &Cluster, offsets: PerIndex<u64>) -> Result<()> {
        // Formats 1 and 2 have neither the writers' leads nor the times of missing filings, so they may be of any age.
        let of_any_age = || (PerIndex::default(), PerIndex::from_fn(|_| Awaited::Admin));
        let (complete_through, awaited) =
            self.seals.complete_through.zip(self.seals.writers.clone()).unwrap_or_else(of_any_age);
        for (index, &complete_through) in complete_through.iter() {
            let backup = self.manifest.id.clone();
            let ancestors = self.manifest.ancestors.iter().copied().chain([self.manifest.cluster]).collect();
            let terms = RestoreTerms {
                backup,
                ancestors,
                offsets,
                complete_through,
                awaited: awaited[index].clone(),
            };
            let begin =
                async |deadline| Ok(cluster.log.begin_restore(index, terms.clone(), deadline).await?);
            cluster.retry("begin the restore", begin).await?;
        }
        Ok(())
    }
}
