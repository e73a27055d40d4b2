//! How a replica answers each message. Raft gets only those that recovery allows.

use std::sync::Arc;

use openraft::{
    EntryPayload,
    raft::{
        AppendEntriesRequest, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteResponse,
    },
};
use tidemark_rpc::Router;
use tidemark_wire::{Address, Refusal};
use tokio::time::Instant;

use super::{Replica, Running, lifecycle::Order, speaking::Unheard};
use crate::{
    Voter, admin,
    claims::Claim,
    messages::{
        Admit, AppendPart, Appended, Canvass, ChangeVoters, Confirm, Envelope, Force, Found, Lineage,
        Message, Rejection, Response, RollCall, SnapshotPart, Vouch,
    },
    raft::{self, LogId, Snapshot, Types},
    recovery::{Holding, farewell::Farewells},
};

pub(crate) fn routes(voter: &Voter, router: &Router) {
    route(voter, router, Request::append);
    route(voter, router, Request::append_part);
    route(voter, router, Request::canvass);
    route(voter, router, Request::transfer_leader);
    route(voter, router, Request::snapshot_part);
    route(voter, router, Request::roll_call);
    route(voter, router, Request::admit);
    route(voter, router, Request::confirm);
    route(voter, router, Request::keep_farewell);
    route(voter, router, Request::vouch);
    route(voter, router, Request::found);
    route(voter, router, Request::change_voters);
    route(voter, router, Request::force);
}

fn route<M: Message, F>(voter: &Voter, router: &Router, handle: fn(Request, M) -> F)
where
    F: Future<Output = Result<M::Reply, Refusal>> + Send + 'static,
{
    let voter = voter.clone();
    router.route(move |envelope: Envelope<M>, context| {
        let Envelope { group, from, claims, lineage, message } = envelope;
        let replica = voter.replica(group).ok_or_else(|| not_ready("the node is starting"));
        // Only Raft's core draws random numbers, so any seed will do here.
        raft::seeded(0, async move {
            let replica = replica?;
            let (claim, deadline) = (replica.claim(), context.deadline);
            let has_outdated_claims = replica.host.claims.are_outdated(&claims);
            replica.host.claims.learn(claims);
            let heard = match &from {
                Some((sender, claim)) => replica.check_claim(sender, *claim, deadline).await,
                None => Ok(()),
            };
            let senders_claim = from.as_ref().map(|(_, claim)| *claim).unwrap_or_default();
            let (from, found_rival) = (from.map(|(sender, _)| sender), heard == Err(Unheard::Rival));
            let reply = async {
                heard?;
                from.iter().for_each(|from| replica.note_contact(from));
                lineage.into_iter().for_each(|lineage| replica.note_lineage(lineage));
                handle(
                    Request {
                        replica: replica.clone(),
                        from: from.clone(),
                        senders_claim,
                        lineage,
                        has_outdated_claims,
                        deadline,
                    },
                    message,
                )
                .await
            };
            let reply = reply.await;
            Ok(Response { claim, claims: replica.claims_for(from.as_ref()), found_rival, reply })
        })
    });
}

fn not_ready(reason: impl ToString) -> Refusal {
    Refusal::NotReady(reason.to_string())
}

struct Request {
    replica: Arc<Replica>,
    from: Option<Address>,
    senders_claim: Claim,
    lineage: Option<Lineage>,
    has_outdated_claims: bool,
    deadline: Instant,
}

impl Request {
    /// The replica's Raft, if it runs and shares the sender's history.
    async fn running(&self) -> Result<Running, Refusal> {
        if let Some(sender) = &self.from {
            self.replica.check_not_forked_from(sender, self.deadline).await?;
        }
        let running = self.replica.running().ok_or_else(|| not_ready("the voter is recovering"))?;
        if self.lineage != self.replica.lineage() {
            return Err(not_ready("the voter belongs to another cluster, or to another era of this one"));
        }
        Ok(running)
    }

    async fn running_for_leader(&self) -> Result<Running, Refusal> {
        self.running().await.inspect_err(|_| {
            if self.from.is_some() {
                self.replica.leader_heard.send_replace(self.from.clone());
            }
        })
    }

    async fn append(self, request: AppendEntriesRequest<Types>) -> Result<Appended, Refusal> {
        let own_command = request.entries.last().filter(|entry| {
            matches!(entry.payload, EntryPayload::Normal(_))
                && entry.log_id.leader_id == request.vote.leader_id
        });
        let own_command = own_command.map(|entry| entry.log_id.clone());
        let outcome =
            self.running_for_leader().await?.raft.append_entries(request).await.map_err(not_ready)?;
        if outcome.is_ok() && own_command.is_some() {
            self.replica.state.lock().since_roll_call = own_command;
        }
        Ok(outcome.map_err(Rejection::from))
    }

    async fn append_part(self, AppendPart(part): AppendPart) -> Result<Option<Appended>, Refusal> {
        self.running_for_leader().await?;
        let Some(whole) = self.replica.arriving.lock().add(part).map_err(not_ready)? else { return Ok(None) };
        self.append(postcard::from_bytes(&whole).map_err(not_ready)?).await.map(Some)
    }

    async fn canvass(self, Canvass { request, trial }: Canvass) -> Result<VoteResponse<Types>, Refusal> {
        let Running { raft, floor } = self.running().await?;
        if request.last_log_id < Some(floor) {
            return Err(not_ready("the candidate may lack entries that this voter has forgotten"));
        }
        if self.has_outdated_claims {
            return Err(not_ready("the candidate may count the vote of a process that has been replaced"));
        }
        if trial { raft.pre_vote(request).await } else { raft.vote(request).await }.map_err(not_ready)
    }

    async fn transfer_leader(
        self,
        request: TransferLeaderRequest<Types>,
    ) -> Result<TransferLeaderResponse<Types>, Refusal> {
        let Running { raft, floor } = self.running().await?;
        // A transfer starts a campaign even where elections are turned off.
        if self.replica.holding().last < Some(floor) {
            return Err(not_ready("the voter is catching up"));
        }
        raft.handle_transfer_leader(request).await.map_err(not_ready)
    }

    async fn snapshot_part(self, part: SnapshotPart) -> Result<Option<SnapshotResponse<Types>>, Refusal> {
        let raft = self.running_for_leader().await?.raft;
        let SnapshotPart { vote, meta, part } = part;
        let Some(data) = self.replica.arriving.lock().add(part).map_err(not_ready)? else { return Ok(None) };
        raft.install_full_snapshot(vote, Snapshot { meta, snapshot: data.into() })
            .await
            .map(Some)
            .map_err(not_ready)
    }

    async fn roll_call(self, _: RollCall) -> Result<Holding, Refusal> {
        let mut holding = self.replica.holding();
        if let Some(asker) = &self.from {
            let mut state = self.replica.state.lock();
            state.since_roll_call = None;
            let (keeper, asker) = ((&self.replica.me, &holding), (asker, self.senders_claim));
            holding.farewell = state.farewells.honoured(keeper, asker, self.replica.claims());
        }
        Ok(holding)
    }

    async fn keep_farewell(self, farewells: Farewells) -> Result<(), Refusal> {
        self.replica.with_farewells(|kept| kept.add(farewells, self.replica.claims()));
        Ok(())
    }

    async fn vouch(self, Vouch { incarnation }: Vouch) -> Result<(), Refusal> {
        let mut state = self.replica.state.lock();
        if state.incarnation != incarnation {
            return Err(Refusal::Invalid("it has restarted meanwhile; run the command again".into()));
        }
        if state.running.is_none() {
            tracing::warn!(target: "audit", group = %self.replica.group, "an operator has vouched for this node's disk");
            state.vouched_for = Some(incarnation);
        }
        Ok(())
    }

    async fn admit(self, _: Admit) -> Result<(Lineage, LogId), Refusal> {
        let lineage = self.replica.lineage().filter(|own| self.lineage.is_none_or(|theirs| theirs == *own));
        let lineage = lineage.ok_or_else(|| not_ready("the two nodes have different histories"))?;
        Ok((lineage, self.replica.commit_blank(self.deadline).await?))
    }

    async fn confirm(self, Confirm { index }: Confirm) -> Result<bool, Refusal> {
        self.running().await?;
        self.replica.wait_until_applied(index).await;
        self.running().await?;
        Ok(self.replica.answers_for_fence())
    }

    async fn found(self, found: Found) -> Result<Lineage, Refusal> {
        if !found.voters.contains(&self.replica.me) {
            return Err(Refusal::Invalid(format!("that node advertises itself as {}", self.replica.me)));
        }
        if self.replica.lineage().is_none() {
            if self.replica.host.rpc.cluster().is_some() {
                return Err(Refusal::Invalid("that node already belongs to a cluster".into()));
            }
            self.replica.order(Order::Found(found)).await;
        }
        self.replica.lineage().ok_or_else(|| not_ready("the node is stopping"))
    }

    async fn change_voters(self, ChangeVoters { target }: ChangeVoters) -> Result<(), Refusal> {
        if target.is_empty() {
            return Err(Refusal::Invalid("a group needs at least one voter".into()));
        }
        self.replica.change_voters(&target, self.deadline).await
    }

    async fn force(self, force: Force) -> Result<(), Refusal> {
        let Replica { host, group, me, .. } = &*self.replica;
        let own = [(me.clone(), self.replica.holding())].into();
        admin::check_none_left_out(&host.rpc, *group, own, &force.survivors, self.deadline)
            .await
            .map_err(|error| Refusal::Invalid(error.to_string()))?;
        let done = self.replica.order(Order::Force(force)).await;
        done.then_some(()).ok_or_else(|| not_ready("the node is stopping"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use openraft::raft::VoteRequest;
    use tidemark_env::Testbed;
    use tidemark_rpc::Rpc;

    use super::*;
    use crate::{
        GroupId,
        raft::{Ballot, Name, Vote},
        storage::tests::Nothing,
    };

    #[tokio::test(start_paused = true)]
    async fn a_candidate_that_heeds_a_replaced_process_gets_no_vote() {
        let (testbed, me, moved) = (Testbed::new(1), Address::from("a:1"), Address::from("b:1"));
        let (rpc, router) = (Rpc::new(testbed.env(&me)), Router::default());
        let voter = Voter::new(testbed.env(&me), rpc.clone(), me.clone());
        voter.routes(&router);
        rpc.listen(&me, router).await.unwrap();
        for group in GroupId::ALL {
            voter.host(group, Nothing).await.unwrap();
        }
        let deadline = Instant::now() + Duration::from_secs(10);
        crate::create(&rpc, &[me.clone()].into(), 7, deadline).await.unwrap();
        let replica = voter.replica(GroupId::Map).unwrap();
        replica.status.subscribe().wait_for(|status| status.ready).await.unwrap();
        let newer = replica.claim();
        replica.host.claims.note(&moved, newer);

        for (heeded, is_heard) in [(Claim::default(), false), (newer, true)] {
            let candidate = Name("c:1".into());
            let last = LogId::new(Ballot { term: 8, node_id: candidate.clone() }, 99);
            let canvass =
                Canvass { request: VoteRequest::new(Vote::new(9, candidate), Some(last)), trial: false };
            let envelope = Envelope {
                claims: vec![(moved.clone(), heeded)],
                lineage: replica.lineage(),
                ..Envelope::from_operator(GroupId::Map, canvass)
            };
            assert_eq!(rpc.call(&me, &envelope, deadline).await.unwrap().reply.is_ok(), is_heard);
        }
    }
}
