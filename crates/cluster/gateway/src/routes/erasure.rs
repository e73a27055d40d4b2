//! Beginning an erasure, and reporting on it. The keyword index's leader carries it out.

use std::time::Duration;

use tidemark_api::{ApiError, Erasure, ErasureNode, ErasurePhase, ErasureState, HoldList, HoldsToErase};
use tidemark_core::Commits;
use tidemark_log::LogClient;
use tidemark_wire::{
    Refusal,
    erasure::{self, Cleanness, Erasures, Phase, Step},
    log::Hold,
    map::{ClusterMap, Member, NodeState},
    shard::{CountWithheld, WithheldCount},
};
use tokio::time::Instant;

use super::{holds::described, status::node_role};
use crate::{
    audit::Audit,
    error::{from_log, not_found, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    services::Services,
    view::{Views, Wanted},
};

const MOST_IDS: u32 = 100;
/// Stands for withheld filings that may be stored, and whose ids are not known.
const UNNAMED: &str = "(unknown)";
const TIMEOUT: Duration = Duration::from_secs(10);

fn no_report(refusal: Refusal) -> ApiError {
    unavailable(format!("the log could not report on erasures ({refusal}); try again, and see /v1/status"))
}

fn listed(holds: Vec<Hold>) -> HoldList {
    HoldList { holds: holds.into_iter().map(|hold| described((hold, None))).collect(), session: None }
}

fn node((member, cleanness): (&Member, Option<Cleanness>)) -> ErasureNode {
    let (state, cause) = match cleanness {
        None | Some(Cleanness::Away) => (ErasureState::Away, None),
        Some(Cleanness::Clean) => (ErasureState::Erased, None),
        Some(Cleanness::Rewriting) => (ErasureState::Rewriting, None),
        Some(Cleanness::Waiting(cause) | Cleanness::Silent(cause)) => (ErasureState::Waiting, Some(cause)),
        Some(Cleanness::HasOldCodebook(_)) => (
            ErasureState::Waiting,
            Some("it has an earlier version's dense codebook, which goes with its holds".into()),
        ),
    };
    ErasureNode { address: member.address.to_string(), role: node_role(member.role), state, cause }
}

/// The holds on the old codebooks that these replies name.
async fn doubted_holds(log: &LogClient, replies: &[Option<Cleanness>]) -> Result<Vec<Hold>, Refusal> {
    let mut used = Vec::new();
    for reply in replies {
        if let Some(Cleanness::HasOldCodebook(commits)) = reply {
            used.extend(commits);
        }
    }
    if used.is_empty() {
        return Ok(Vec::new());
    }
    let mut holds = log.holds(None, Instant::now() + TIMEOUT).await?;
    holds.retain(|hold| used.iter().any(|commits| commits.contains(&hold.at.dense)));
    Ok(holds)
}

async fn withheld(views: &Views, cut: Commits) -> Result<WithheldCount, ApiError> {
    let wanted = Wanted { session: cut, ..Wanted::for_write(TIMEOUT) };
    let counts = views.pinned(&wanted, |pin| async move {
        pin.ask_all(&CountWithheld { view: pin.view().await?, cut, most_ids: MOST_IDS }).await
    });
    let counts = counts.await?;
    let filings = counts.iter().map(|it| it.filings).sum();
    let mut ids = Vec::from_iter(counts.into_iter().flat_map(|it| it.ids));
    ids.sort_unstable();
    ids.truncate(MOST_IDS as usize);
    Ok(WithheldCount { filings, ids })
}

/// The shards that are down, of the partitions that can't be looked through for lack of a ready one.
fn awaited_shards(map: &ClusterMap) -> impl Iterator<Item = &Member> {
    let unserved = map.serving().partitions().filter(|&partition| map.scattered_ready(partition).len() == 0);
    unserved.flat_map(|partition| map.holders(partition)).filter(|shard| shard.state == NodeState::Down)
}

impl Gateway {
    /// The holds that an erasure would end if it began now. It waits for no index that lags.
    pub async fn holds_to_erase(&self) -> Result<HoldsToErase, ApiError> {
        let Services { log, views, .. } = self.services()?;
        let (numbering, seals) = (views.known_numbering().await?, views.acknowledged().await?);
        let (holds, doubted) = log
            .holds_keeping_sealed(seals, Default::default(), None, Instant::now() + TIMEOUT)
            .await
            .map_err(|refusal| {
                unavailable(format!(
                    "the holds could not be examined ({refusal}); try again, and see /v1/status"
                ))
            })?;
        let [holds, doubted_holds] = [holds, doubted].map(|holds| numbering.outward(listed(holds)).holds);
        Ok(HoldsToErase { holds, doubted_holds })
    }

    pub async fn erase(&self) -> Result<Erasure, ApiError> {
        let audit = Audit::begin("erase", "all that is sealed".into());
        let views = &self.services()?.views;
        let begin = async {
            let seals = views.acknowledged().await?;
            let log = self.unless_late_copy(self.harm_of_erasing_again()).await?.log_for_change()?;
            let step = Step::Begin { seals, ends_holds: true };
            log.take_erasure_step(step, Instant::now() + SUBMIT_TIMEOUT).await.map_err(from_log)?;
            self.report_on_latest(self.erasures().await?).await
        };
        audit.around(begin, |erasure| format!("erasure {}", erasure.number)).await
    }

    async fn harm_of_erasing_again(&self) -> Result<Option<&'static str>, ApiError> {
        if self.erasures().await?.latest.is_none() {
            return Ok(None);
        }
        Ok((!self.holds_to_erase().await?.holds.is_empty())
            .then_some("end holds that an earlier erasure has left"))
    }

    async fn erasures(&self) -> Result<Erasures, ApiError> {
        self.services()?.log.erasures(Instant::now() + TIMEOUT).await.map_err(no_report)
    }

    /// The latest erasure, with the last that has finished.
    pub async fn erasure(&self) -> Result<Erasure, ApiError> {
        let mut erasures = self.erasures().await?;
        let previous = erasures.previous.0.take();
        // A failure leaves it out, and whoever needs it asks again.
        let previous = async { self.report_on(previous?).await.ok().map(Box::new) };
        let (latest, previous) = tokio::join!(self.report_on_latest(erasures), previous);
        Ok(Erasure { previous, ..latest? })
    }

    /// One that is queued is shown as `deleting`, with the nodes that the running one waits for.
    async fn report_on_latest(&self, erasures: Erasures) -> Result<Erasure, ApiError> {
        let latest =
            erasures.latest.ok_or_else(|| not_found("no erasure has begun; POST /v1/erasures begins one"))?;
        let mut report = self.report_on(latest).await?;
        if let Some(queued) = erasures.queued.0 {
            let Erasure { ended_holds, mut nodes, .. } = report;
            nodes.retain(|node| node.state != ErasureState::Erased);
            report = Erasure { ended_holds, nodes, ..self.report_on(queued).await? };
        }
        Ok(report)
    }

    async fn report_on(&self, erasure: erasure::Erasure) -> Result<Erasure, ApiError> {
        let Services { log, views, map, .. } = self.services()?;
        let numbering = views.known_numbering().await?;
        let (phase, finished) = match erasure.phase {
            Phase::Deleting => (ErasurePhase::Deleting, None),
            Phase::Expiring { .. } => (ErasurePhase::Expiring, None),
            Phase::Cleaning(_) => (ErasurePhase::Cleaning, None),
            Phase::Finished(_, time) => (ErasurePhase::Finished, Some(time)),
        };
        let map = map.borrow().clone();
        let (nodes, doubted) = match erasure.phase.goal() {
            Some(goal) => {
                let replies = log.cleanness(goal, &map.members, |_| false).await;
                let doubted = doubted_holds(log, &replies).await.map_err(no_report)?;
                (map.members.iter().zip(replies).map(node).collect(), doubted)
            }
            None => (awaited_shards(&map).map(|shard| node((shard, None))).collect(), Vec::new()),
        };
        // A partition that can't answer has a shard that is named as away, or has yet to finish.
        let can_count = map.serving().partitions().all(|it| map.scattered_ready(it).len() > 0);
        let withheld = match erasure.phase {
            Phase::Cleaning(goal) if can_count => withheld(views, goal.cut).await.ok(),
            Phase::Finished(goal, _) if can_count => Some(withheld(views, goal.cut).await?),
            _ => None,
        };
        let spared = match &withheld {
            _ if finished.is_none() => Vec::new(),
            Some(count) if count.filings == 0 || !count.ids.is_empty() => count.ids.clone(),
            _ => vec![UNNAMED.into()],
        };
        Ok(Erasure {
            number: erasure.number,
            automatic: !erasure.ends_holds,
            phase,
            began: erasure.began,
            finished,
            ended_holds: numbering.outward(listed(erasure.ended_holds)).holds,
            doubted_holds: numbering.outward(listed(doubted)).holds,
            withheld: withheld.as_ref().map(|it| it.filings),
            withheld_ids: withheld.map(|it| it.ids).unwrap_or_default(),
            spared,
            nodes,
            previous: None,
        })
    }
}
