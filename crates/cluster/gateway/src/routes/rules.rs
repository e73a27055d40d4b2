//! Requests that read a text into words. Those words must be of the same level as the shards'.

use tidemark_api::ApiError;

use crate::gateway::Gateway;

impl Gateway {
    /// Makes a call with the keyword index's level in force, and again if an upgrade changes that under it.
    ///
    /// The call must read its text itself, and set [`Wanted::rules`](crate::view::Wanted::rules) to the level in force.
    pub(crate) async fn by_current_rules<R: Clone, T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        mut request: R,
        call: impl Fn(R) -> F,
    ) -> Result<T, ApiError> {
        let (barriers, program) = (&self.services()?.views.barriers, self.env().program());
        loop {
            let (rules, has_barrier) = (barriers.rules(), barriers.seen().is_some());
            let may_change = program.oldest < program.newest && (rules < program.newest || !has_barrier);
            let copy = may_change.then(|| Box::new(request.clone()));
            match (rules.apply_to(call(request)).await, copy) {
                (Err(_), Some(copy)) if barriers.rules() != rules => request = *copy,
                (outcome, _) => return outcome,
            }
        }
    }
}
