//! An admin's calls to begin and end a [refill](tidemark_seals::Screen).

use tidemark_api::{ApiError, Refill};
use tidemark_core::Closure;

use super::soon;
use crate::{audit::Audit, error::from_log, gateway::Gateway, view::READ_TIMEOUT};

impl Gateway {
    pub async fn begin_refill(&self) -> Result<Refill, ApiError> {
        let log = &self.services()?.log;
        let begin = async { Ok(Refill { since: log.begin_refill(soon()).await.map_err(from_log)?.time }) };
        Audit::begin("begin a refill", String::new()).around(begin, |it| format!("since {}", it.since)).await
    }

    pub async fn end_refill(&self, Refill { since }: Refill) -> Result<(), ApiError> {
        let services = self.services()?;
        let end = async {
            let terms =
                async || Ok::<_, ApiError>(services.views.pass_within(READ_TIMEOUT).await?.terms.clone());
            if terms().await?.closure == Some(Closure::Restoring) {
                return Err(ApiError::invalid(
                    "a restore is running; wait for its end, and then for the writers",
                ));
            }
            services.log.end_refill(since, soon()).await.map_err(from_log)?;
            match terms().await?.refilled_since {
                None => Ok(()),
                Some(later) => Err(ApiError::invalid(format!(
                    "the refill began anew at {later}; check that the writers have caught up since, and say so again"
                ))),
            }
        };
        Audit::begin("end the refill", format!("since {since}")).around(end, |()| "done".into()).await
    }
}
