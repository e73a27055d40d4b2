//! Which models made a cluster's vectors.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The models of the two vector indexes. One model may serve both.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Models {
    pub dense: Model,
    pub token: Model,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    /// A name on Hugging Face, or the absolute path of a folder.
    pub name: String,
    /// The commit on Hugging Face. A folder has none.
    pub revision: Option<String>,
    /// A hash of the model's files and of how its output becomes vectors. This is what identifies it.
    pub fingerprint: String,
}

/// The form that the command line takes.
impl fmt::Display for Model {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)?;
        self.revision.iter().try_for_each(|revision| write!(f, "@{revision}"))
    }
}
