//! Conditions on a document's fields.

use std::ops::Bound;

use serde::{Deserialize, Serialize};

/// One field value, or one element of a list field. Values of different kinds never match each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scalar {
    Bool(bool),
    /// Equal to the `Float` of the same value; apart so that large whole numbers compare exactly.
    Integer(i128),
    Float(f64),
    /// Ordered by bytes, which orders ISO dates by time.
    Text(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    AnyOf(Vec<Scalar>),
    Range(Bound<Scalar>, Bound<Scalar>),
}

/// Field names with their conditions, all of which must match. An empty filter passes everything.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Filter(pub Vec<(String, Condition)>);

impl Condition {
    /// How much it counts towards the limit on a filter's values.
    pub fn values(&self) -> usize {
        match self {
            Self::AnyOf(values) => values.len().max(1),
            Self::Range(..) => 2,
        }
    }
}
