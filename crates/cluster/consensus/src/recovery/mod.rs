//! How a replica rejoins its group after a start.
//!
//! An old disk looks healthy to itself, so every start is treated as if votes and entries had been
//! forgotten. Raft does not run until the replica has [`Bounds`] on both. It then raises its vote to the
//! ballot, and acts as if its log reached the floor: it votes for no candidate below the floor, itself
//! included. That is at least as strict as a replica that forgot nothing. Once it has applied the floor it
//! knows of every commit that it once knew of, and is *ready*: it answers barriers and confirms entries.
//!
//! There are four ways to get bounds, and the first to succeed is used.
//!
//! **Admission.** The leader commits a new entry while this replica is silent, so a quorum of the others
//! holds it. That entry follows all that the replica helped to commit. And a candidate that holds one of its
//! forgotten votes can no longer win a later term: it would need a vote from that quorum, whose members either
//! voted first and so refused the entry, or took the entry first and so refuse the candidate's older log.
//!
//! **Roll call.** *Every* member of the most advanced log's rosters says what it holds. If only a minority
//! has lost its disk, some answer covers each committed entry; and any candidate that holds a forgotten vote
//! is among those asked. A mere quorum of answers would not do, since it could miss that candidate. The roll is
//! called twice and nobody may restart in between, so that "a minority" is true of one instant.
//!
//! **Farewell.** A voter that was stopped in good order has left its bounds [with the others](farewell).
//!
//! **An operator's word** that the disk is the one which the voter last ran on. Its own vote and log are then the bounds,
//! as in plain Raft. Nothing else can help a voter that crashed while it was needed for a majority: it may have committed
//! an entry with just those who are now away. `journal/restart-without-a-zone.md` has the proof.
//!
//! **A sole voter** has no member to ask, and its disk may be from before the group grew. So it listens for callers
//! first, and asks every log node that it knows of. It waits for those that were up when it last knew, since they
//! may have been made voters. Nodes that joined later it can't know of, but shards and gateways remind it, and it then
//! waits for those too. It keeps asking those who call, and sets its files aside once one of them has a later roster.

pub(crate) mod farewell;
mod rule;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
pub(crate) use rule::{Bounds, Holding, Wait};
use tidemark_wire::Address;
use tokio::time::{Instant, sleep};

use crate::{messages::Admit, replica::Replica};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A retired voter may stay up for good, so it asks less often.
const RETIRED_PAUSE: Duration = Duration::from_secs(1);

/// Answers come from memory. Silence for this long only costs another try.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Enough for a commit on slow disks.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a sole voter listens before it goes on. Any other voters greet it twice or more in that time.
const LISTENING_TIME: Duration = Duration::from_millis(600);

/// Waits for as long as it takes. The replica's Raft must not be running.
pub(crate) async fn find_bounds(replica: &Replica) -> Bounds {
    let roll_call = async {
        if replica.may_wrongly_vote_alone() {
            call_the_roll_as_sole_voter(replica).await
        } else {
            call_the_roll(replica).await
        }
    };
    tokio::select! {
        biased;
        bounds = seek_admission(replica) => bounds,
        bounds = roll_call => bounds,
    }
}

async fn call_the_roll_as_sole_voter(replica: &Replica) -> Bounds {
    replica.until_reachable().await;
    loop {
        let ((), silent) =
            tokio::join!(sleep(LISTENING_TIME), replica.look_up_acquaintances(ROLL_CALL_TIMEOUT));
        // Called even if some are silent: one answer may be enough to show that the disk is old.
        let bounds = call_the_roll(replica).await;
        if silent.is_empty() || replica.holding().is_vouched_for {
            return bounds;
        }
        replica.report_waiting(&Wait::MayHaveGrown(silent));
    }
}

/// Finds out if the replica has a log beside the cluster's own, and has it set aside.
pub(crate) async fn watch_for_second_log(replica: Arc<Replica>) {
    loop {
        sleep(LISTENING_TIME).await;
        replica.check_cluster();
        replica.check_era().await;
        if replica.roster().is_sole_voter(&replica.me) && replica.may_wrongly_vote_alone() {
            ask(&replica, &replica.contacts() | &replica.greeters()).await;
        }
    }
}

async fn seek_admission(replica: &Replica) -> Bounds {
    loop {
        let leader = replica.next_leader_heard().await;
        if let Ok((lineage, entry)) = replica.send(&leader, Admit, Instant::now() + ADMISSION_TIMEOUT).await
            && replica.lineage().is_none_or(|own| own == lineage)
        {
            let ballot = Some(entry.leader_id.clone());
            return Bounds { lineage, ballot, floor: entry.clone(), committed: Some(entry) };
        }
        sleep(RETRY_PAUSE).await;
    }
}

pub(crate) async fn call_the_roll(replica: &Replica) -> Bounds {
    let mut previous: BTreeMap<Address, Holding> = BTreeMap::new();
    loop {
        let answers = collect_answers(replica).await;
        match rule::judge(&replica.me, &answers) {
            Ok((bounds, members)) => {
                let has_stayed_up = |member: &Address| {
                    previous
                        .get(member)
                        .is_some_and(|before| before.incarnation == answers[member].incarnation)
                };
                if members.iter().all(has_stayed_up) {
                    return bounds;
                }
            }
            Err(wait) => {
                match &wait {
                    Wait::Absent(members) => members.iter().for_each(|member| replica.note_contact(member)),
                    Wait::Superseded(lineage) => replica.note_lineage(*lineage),
                    Wait::NotMember
                    | Wait::Spare
                    | Wait::Outdated(_)
                    | Wait::NotListed(_)
                    | Wait::HalfCreated
                    | Wait::MayHaveGrown(_)
                    | Wait::Lost => {}
                }
                replica.report_waiting(&wait);
                let is_retired = matches!(wait, Wait::NotListed(_)) && replica.lineage().is_some();
                sleep(if is_retired { RETIRED_PAUSE } else { RETRY_PAUSE }).await;
            }
        }
        previous = answers;
    }
}

/// Asks the members that this replica knows of, and whoever has been in touch: its own roster may be old.
async fn collect_answers(replica: &Replica) -> BTreeMap<Address, Holding> {
    let own = replica.holding();
    let mut others = replica.contacts();
    others.extend(own.rosters.iter().flat_map(|roster| &roster.members).cloned());
    let is_alone = replica.may_wrongly_vote_alone();
    if is_alone {
        others.extend(replica.greeters());
    }
    let mut answers = ask(replica, others).await;
    // Those who know better must not be forgotten while this replica waits.
    for (other, _) in answers.iter().filter(|(_, answer)| is_alone && answer.lineage.is_some()) {
        replica.note_contact(other);
    }
    if replica.has_taken_part() {
        answers.values_mut().for_each(|answer| answer.farewell = None);
    }
    answers.insert(replica.me.clone(), own);
    answers
}

async fn ask(replica: &Replica, mut others: BTreeSet<Address>) -> BTreeMap<Address, Holding> {
    others.remove(&replica.me);
    let deadline = Instant::now() + ROLL_CALL_TIMEOUT;
    let ask = |other: Address| async move {
        replica.ask_holding(&other, deadline).await.ok().map(|answer| (other, answer))
    };
    join_all(others.into_iter().map(ask)).await.into_iter().flatten().collect()
}
