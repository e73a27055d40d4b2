//! Sending and hearing messages under a claim to an address. See [`crate::claims`].

use tidemark_rpc::CallError;
use tidemark_wire::{Address, Refusal};
use tokio::time::Instant;

use super::Replica;
use crate::{
    claims::{Claim, Claims, Known},
    messages::{Envelope, Greet, Message},
};

/// Why a sender is not heard.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum Unheard {
    #[error("the sender can't be reached at the address that it advertises")]
    Unreachable,
    #[error("another node answers at the address that the sender advertises")]
    Rival,
    #[error("a later process has claimed the address")]
    Outranked,
}

impl From<Unheard> for Refusal {
    fn from(unheard: Unheard) -> Self {
        Self::NotReady(unheard.to_string())
    }
}

impl Replica {
    /// The claim under which this replica last began to recover.
    pub fn claim(&self) -> Claim {
        self.state.lock().claim
    }

    pub fn claims(&self) -> &Claims {
        &self.host.claims
    }

    pub(super) fn claims_for(&self, other: Option<&Address>) -> Known {
        let members = &self.roster().members;
        self.host.claims.about(members.iter().chain(other.filter(|other| !members.contains(*other))))
    }

    pub async fn send<M: Message>(
        &self,
        to: &Address,
        message: M,
        deadline: Instant,
    ) -> Result<M::Reply, CallError> {
        let envelope = Envelope {
            group: self.group,
            from: Some((self.me.clone(), self.claim())),
            claims: self.claims_for(Some(to)),
            lineage: self.lineage(),
            message,
        };
        let response = if envelope.message.may_be_long() {
            self.host.rpc.transfer(to, &envelope, deadline).await?
        } else {
            self.host.rpc.call(to, &envelope, deadline).await?
        };
        self.host.claims.learn(response.claims);
        if response.found_rival {
            self.host.claims.note_rival();
        }
        if !self.host.claims.note(to, response.claim) {
            return Err(Refusal::from(Unheard::Outranked).into());
        }
        Ok(response.reply?)
    }

    /// Succeeds if `claim` is the one that counts for `sender`. A new one is checked by calling back.
    pub(super) async fn check_claim(
        &self,
        sender: &Address,
        claim: Claim,
        deadline: Instant,
    ) -> Result<(), Unheard> {
        if self.host.claims.highest(sender) != Some(claim) {
            let greeting = self.host.rpc.call(sender, &Greet { from: self.me.clone() }, deadline).await;
            let reached = greeting.map_err(|_| Unheard::Unreachable)?.claim;
            self.host.claims.note(sender, reached);
            if !reached.is_of_same_process(claim) {
                return Err(Unheard::Rival);
            }
        }
        if self.host.claims.highest(sender) == Some(claim) { Ok(()) } else { Err(Unheard::Outranked) }
    }
}
