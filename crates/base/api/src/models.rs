//! Saying which models made the vectors in a request.

use serde::{Deserialize, Serialize};
use tidemark_core::{Index, Models};
use utoipa::ToSchema;

use crate::ApiError;

/// The name or fingerprint of the model that made a request's `vector` and of the one that made its `tokens`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MadeBy {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dense: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

impl MadeBy {
    /// Refuses vectors for `index` unless they are declared to come from the model that the cluster records.
    /// Another model's may have the right dimensions, and would be ranked as noise with no error.
    pub fn check(declared: Option<&Self>, index: Index, recorded: Option<&Models>) -> Result<(), ApiError> {
        let (model, declared) = match (recorded, index) {
            (None, _) | (_, Index::Keyword) => return Ok(()),
            (Some(models), Index::Dense) => (&models.dense, declared.and_then(|made| made.dense.as_ref())),
            (Some(models), Index::Token) => (&models.token, declared.and_then(|made| made.token.as_ref())),
        };
        let takes = format!("this cluster takes {index} vectors only from the model {:?}", model.name);
        match declared {
            Some(name) if [&model.name, &model.fingerprint].contains(&name) => Ok(()),
            Some(name) => {
                Err(ApiError::invalid(format!("{takes}, not from {:?}", crate::parse::shortened(name, 200))))
            }
            None => Err(ApiError::invalid(format!("{takes}; if it made these, name it in `models.{index}`"))),
        }
    }
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "only its schema is used")]
pub(crate) struct RecordedModels {
    dense: RecordedModel,
    token: RecordedModel,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "only its schema is used")]
struct RecordedModel {
    name: String,
    revision: Option<String>,
    fingerprint: String,
}
