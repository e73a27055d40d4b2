//! `POST /v1/indexes/{index}/write`

use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::value::RawValue;
use tidemark_core::{Commit, Revision, TextHash, Timestamp, limits::MAX_BATCH_OPS};
use utoipa::{IntoParams, ToSchema};

use crate::{Landing, MadeBy, Session, Tokens, Vector, Withheld};

/// A document's fields, kept as the JSON that was sent. Values are strings, numbers, booleans or lists of
/// strings.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(transparent)]
#[schema(value_type = Object)]
pub struct Fields(pub Box<RawValue>);

impl Fields {
    pub fn from_json(json: String) -> serde_json::Result<Self> {
        RawValue::from_string(json).map(Self)
    }

    pub fn from_value(value: &impl Serialize) -> serde_json::Result<Self> {
        serde_json::value::to_raw_value(value).map(Self)
    }

    pub fn json(&self) -> &str {
        self.0.get()
    }
}

impl Default for Fields {
    fn default() -> Self {
        Self::from_json("{}".into()).expect("an empty object is JSON")
    }
}

impl PartialEq for Fields {
    fn eq(&self, other: &Self) -> bool {
        self.json() == other.json()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum OpKind {
    Put,
    Delete,
    /// Changes some fields of a revision that the keyword index shows. Its batch needs `stamp`.
    Patch,
}

/// A put, with the content that its index takes, a delete, with none, or a patch, with `set` or `unset`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an op: an object with `op`, `id` and `revision`")]
pub struct Op {
    pub op: OpKind,
    pub id: String,
    /// From 1 to 2^53-1. It grows with each change to the document.
    #[schema(value_type = u64)]
    pub revision: Revision,
    /// For the keyword index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    /// For the keyword index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fields: Option<Fields>,
    /// For the dense index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vector>,
    /// For the token index.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "crate::vector::serialize_to_store")]
    pub tokens: Option<Tokens>,
    /// With `vector` or `tokens`: the SHA-256 of the text that they were made of, in hexadecimal. A caller behind a wall gets
    /// them only beside that text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text_sha256: Option<String>,
    /// The fields that a patch adds or replaces.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub set: Option<Fields>,
    /// The names of the fields that a patch removes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unset: Option<Vec<String>>,
}

impl Op {
    fn bare(op: OpKind, id: String, revision: Revision) -> Self {
        Self {
            op,
            id,
            revision,
            text: None,
            fields: None,
            vector: None,
            tokens: None,
            text_sha256: None,
            set: None,
            unset: None,
        }
    }

    pub fn delete(id: impl Into<String>, revision: Revision) -> Self {
        Self::bare(OpKind::Delete, id.into(), revision)
    }

    pub fn patch(id: impl Into<String>, revision: Revision, set: Fields, unset: Vec<String>) -> Self {
        Self { set: Some(set), unset: Some(unset), ..Self::bare(OpKind::Patch, id.into(), revision) }
    }

    pub fn put_text(
        id: impl Into<String>,
        revision: Revision,
        text: impl Into<String>,
        fields: Option<Fields>,
    ) -> Self {
        Self { text: Some(text.into()), fields, ..Self::bare(OpKind::Put, id.into(), revision) }
    }

    pub fn put_vector(id: impl Into<String>, revision: Revision, vector: Vec<f32>) -> Self {
        Self { vector: Some(Vector(vector)), ..Self::bare(OpKind::Put, id.into(), revision) }
    }

    pub fn put_tokens(id: impl Into<String>, revision: Revision, tokens: Tokens) -> Self {
        Self { tokens: Some(tokens), ..Self::bare(OpKind::Put, id.into(), revision) }
    }

    /// Names the text that a put's vectors were made of. The gateways of 0.6.0 refuse that.
    pub fn of_text(self, text: &str) -> Self {
        Self { text_sha256: Some(TextHash::hex_of(text)), ..self }
    }
}

/// When a write is answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Wait {
    #[default]
    Saved,
    /// Once the commit is readable. The answer also lists `superseded` puts.
    Searchable,
}

/// A batch, which lands whole in one commit or not at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WriteRequest {
    #[serde(deserialize_with = "bounded_ops")]
    pub ops: Vec<Op>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writer: Option<String>,
    /// The writer's watermark: all that its source held up to then has been delivered.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub complete_through: Option<Timestamp>,
    /// How far the clock behind `complete_through` may be ahead of commit times. It is added to staleness.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clock_lead_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait: Option<Wait>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
    /// The `commit` of an empty write made just before this batch's first attempt. Retries send the same one. Of two puts
    /// with one revision the higher stamp wins, so a late copy of this batch can't undo a correction. Without one, a put
    /// never changes a revision that the index holds.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub stamp: Option<Commit>,
    /// The commit at which the writer began, which is its first `stamp`. A put is then listed in `lost` if its revision has been
    /// given other content since that commit, and a patch if it would change a field that has been changed since.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub first_stamp: Option<Commit>,
    /// The batch is saved within this many commits after the one in `session`, or never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub land_within: Option<u64>,
    /// A put changes nothing if the index holds its revision already.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_if_newer: bool,
    /// What made the puts' vectors. A cluster that records its models needs it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub models: Option<MadeBy>,
}

impl WriteRequest {
    /// A patch is saved as a put, and counts as one.
    pub fn has_puts(&self) -> bool {
        self.ops.iter().any(|op| op.op != OpKind::Delete)
    }

    pub fn landing(&self) -> Landing {
        Landing { session: self.session, land_within: self.land_within }
    }
}

impl From<Vec<Op>> for WriteRequest {
    fn from(ops: Vec<Op>) -> Self {
        Self { ops, ..Self::default() }
    }
}

/// Stops at the limit, so that a body full of tiny ops takes no more memory than a valid one.
fn bounded_ops<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Op>, D::Error> {
    struct OpsVisitor;

    impl<'de> de::Visitor<'de> for OpsVisitor {
        type Value = Vec<Op>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("an array of ops")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut elements: A) -> Result<Vec<Op>, A::Error> {
            let mut ops = Vec::new();
            while let Some(op) = elements.next_element()? {
                if ops.len() == MAX_BATCH_OPS {
                    return Err(de::Error::custom("too many ops"));
                }
                ops.push(op);
            }
            Ok(ops)
        }
    }

    deserializer.deserialize_seq(OpsVisitor)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WriteResponse {
    #[schema(value_type = u64)]
    pub commit: Commit,
    #[schema(value_type = String, format = DateTime)]
    pub commit_time: Timestamp,
    pub session: Session,
    /// The ids of puts that lost to other content of their own revision. It is left out if there are none. With
    /// `"wait": "searchable"` it is always there, and also has those that lost to a higher revision or a seal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub superseded: Option<Vec<String>>,
    /// Those of them that may still be wanted, since no higher revision, delete or standing rule accounts for them. It is
    /// left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<String>,
    /// The keyword puts that are saved under a doubt. It is left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withheld: Vec<Withheld>,
    /// The ids of puts that could not be compared with what the index holds, as their shards did not answer. A new revision
    /// is saved as usual. Send a correction again, with the same stamp, since it may not have replaced anything.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unchecked: Vec<String>,
}

/// The query string of `GET /v1/indexes/{index}/stamp`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StampQuery {
    /// How long ago the writer began.
    pub ms_ago: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StampResponse {
    /// The newest commit that is known to have been made by then, or 0.
    #[schema(value_type = u64)]
    pub stamp: Commit,
}
