//! Keeping a late copy of a change from taking effect.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, Session};

/// Names the last commit that a change may be saved in. It counts on the index that saves the change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Landing {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub session: Option<Session>,
    /// The change is saved within this many commits after the one in `session`, or never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub land_within: Option<u64>,
}

impl Landing {
    pub fn check(&self) -> Result<(), ApiError> {
        if self.land_within.is_some() && self.session.is_none() {
            return Err(ApiError::invalid("`land_within` needs `session`, whose commit it counts from"));
        }
        Ok(())
    }
}
