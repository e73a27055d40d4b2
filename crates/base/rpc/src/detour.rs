//! A way round one cut link: a call to a peer that could not be reached also goes through another node.

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use futures::{FutureExt, future::select_ok};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_wire::{Address, Call, Link, Refusal};
use tokio::time::Instant;

use crate::{CallError, Router, Rpc};

/// Asks a node to make a call for the sender.
#[derive(Serialize, Deserialize)]
struct PassOn<C> {
    to: Address,
    request: C,
}

impl<C: Call> Call for PassOn<C> {
    const METHOD: u16 = 1000 + C::METHOD;
    /// The answer of `to`. If there was none, the call itself is refused.
    type Reply = Result<C::Reply, Refusal>;

    fn link(&self) -> Link {
        self.request.link()
    }
}

impl Router {
    /// Makes calls of type `C` for the [`Detours`] of other nodes.
    pub fn pass_on<C: Call>(&self, rpc: &Rpc) -> &Self {
        let rpc = rpc.clone();
        self.route(move |PassOn::<C> { to, request }, context| {
            let rpc = rpc.clone();
            async move {
                answer(rpc.call(&to, &request, context.deadline).await)
                    .map_err(|error| Refusal::InDoubt(format!("{to}: {error}")))
            }
        })
    }
}

/// Tells a peer's refusal, which is an answer, from having none.
fn answer<R>(outcome: Result<R, CallError>) -> Result<Result<R, Refusal>, CallError> {
    match outcome {
        Ok(reply) => Ok(Ok(reply)),
        Err(CallError::Refused(refusal)) => Ok(Err(refusal)),
        Err(error) => Err(error),
    }
}

/// Makes calls that are safe to repeat. Clones share what they have learnt.
#[derive(Clone)]
pub struct Detours {
    rpc: Rpc,
    known: Arc<Mutex<Known>>,
}

#[derive(Default)]
struct Known {
    /// The peers whose last direct call got no answer.
    unreached: BTreeSet<Address>,
    /// Which of the helpers to ask. It moves on when one is of no help.
    turn: usize,
}

pub struct Detoured<R> {
    pub outcome: Result<R, CallError>,
    /// The peer may have had the request twice, and acted on the copy that `outcome` does not answer.
    pub was_sent_twice: bool,
}

impl Detours {
    pub fn new(rpc: Rpc) -> Self {
        Self { rpc, known: Arc::default() }
    }

    /// Calls `to`. If the last call to it got no answer, one of `helpers` is asked to call it too, and the first
    /// answer counts.
    pub async fn call<C: Call + Clone>(
        &self,
        to: &Address,
        helpers: impl FnOnce() -> Vec<Address>,
        request: &C,
        deadline: Instant,
    ) -> Detoured<C::Reply> {
        let direct = async {
            let answer = answer(self.rpc.call(to, request, deadline).await);
            let unreached = &mut self.known.lock().unreached;
            match &answer {
                Err(CallError::Unreachable(error)) if error.needs_operator() => unreached.remove(to),
                Err(_) => unreached.insert(to.clone()),
                Ok(_) => unreached.remove(to),
            };
            answer
        };
        let is_unreached = self.known.lock().unreached.contains(to);
        let Some((helper, turn)) = is_unreached.then(|| self.choose(to, helpers())).flatten() else {
            return Detoured { outcome: direct.await.and_then(|answer| Ok(answer?)), was_sent_twice: false };
        };
        let mut direct_error = CallError::Timeout;
        let direct = async { direct.await.map_err(|error| direct_error = error) };
        let detour = async {
            let request = PassOn { to: to.clone(), request: request.clone() };
            self.rpc.call(&helper, &request, deadline).await.map_err(|_| self.known.lock().turn = turn + 1)
        };
        let first =
            select_ok([pin!(direct).left_future(), pin!(detour).right_future()]).await.map(|won| won.0);
        let outcome = first.map_err(|()| direct_error).and_then(|answer| Ok(answer?));
        Detoured { outcome, was_sent_twice: true }
    }

    fn choose(&self, to: &Address, mut helpers: Vec<Address>) -> Option<(Address, usize)> {
        helpers.retain(|helper| helper != to);
        let turn = self.known.lock().turn;
        Some((helpers.swap_remove(turn.checked_rem(helpers.len())?), turn))
    }
}
