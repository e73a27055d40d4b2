//! `GET /v1/fields` and `POST /v1/fields`

use serde::{Deserialize, Serialize};
use tidemark_core::RoleChange;
use utoipa::ToSchema;

use crate::Session;

/// The names of the fields that mean something to a search.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FieldRoles {
    /// Those whose words a query may ask for, as in `title:miranda`.
    pub searchable: Vec<String>,
    /// A case's name.
    pub title: String,
    /// The citations of the case itself.
    pub citation: String,
    /// The day of its decision.
    pub date: String,
}

impl From<tidemark_core::FieldRoles> for FieldRoles {
    fn from(
        tidemark_core::FieldRoles { searchable, title, citation, date }: tidemark_core::FieldRoles,
    ) -> Self {
        Self { searchable, title, citation, date }
    }
}

/// A role that is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FieldRolesRequest {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub searchable: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub title: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub citation: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
    /// The change is saved within this many of the keyword index's commits after the one in `session`, or never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub land_within: Option<u64>,
}

impl From<FieldRolesRequest> for RoleChange {
    fn from(FieldRolesRequest { searchable, title, citation, date, .. }: FieldRolesRequest) -> Self {
        Self { searchable, title, citation, date }
    }
}
