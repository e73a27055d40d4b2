//! The part of an error's message that names commits. It is kept as numbers too, because the code that finds the fault
//! counts commits as the log does, and the client must be told the numbers that it knows.

use std::fmt;

use tidemark_core::{Commit, Index, Numbering};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CommitFault {
    pub index: Index,
    pub commit: Commit,
    pub kind: CommitFaultKind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CommitFaultKind {
    Ahead { newest: Commit },
    Expired { oldest: Commit },
    Unapplied { applied: Commit },
    BeforeSession { session: Commit },
    Lost,
    Changed,
}

impl CommitFault {
    pub(crate) fn outer(mut self, numbering: &Numbering) -> Self {
        use CommitFaultKind::*;
        self.commit = numbering.outer(self.index, self.commit);
        match &mut self.kind {
            Ahead { newest: other }
            | Expired { oldest: other }
            | Unapplied { applied: other }
            | BeforeSession { session: other } => *other = numbering.outer(self.index, *other),
            Lost | Changed => {}
        }
        self
    }
}

impl fmt::Display for CommitFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use CommitFaultKind::*;
        // A lost commit may have had any of the numbers that a step passed over.
        match self.kind {
            Lost => write!(f, "a {} commit that the request names ", self.index)?,
            _ => write!(f, "{} commit {} ", self.index, self.commit)?,
        }
        match self.kind {
            Ahead { newest } => write!(f, "does not exist yet; the newest is {newest}"),
            Expired { oldest } => write!(f, "is no longer kept; the oldest is {oldest}"),
            Unapplied { applied } => write!(f, "is saved, but the shards have only applied commit {applied}"),
            BeforeSession { session } => write!(f, "is asked for, but the session has seen commit {session}"),
            Lost => f.write_str("was lost in a forced recovery or with old disks"),
            Changed => f.write_str("differs from the log's; more was lost than the copies cover"),
        }
    }
}
