//! The level of one log's commits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Level};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Levels {
    /// That of the newest commit, or level 7 if that is higher.
    pub newest: Level,
    /// The last commit before a level, later than 7, that changed answers.
    pub last_of_earlier_rules: Commit,
    /// The newest level that each follower's program reads.
    pub followers: BTreeMap<String, Level>,
}

impl Levels {
    /// The level to make a commit at. A new leader's map may be behind the last one's.
    pub fn at_least(&self, proposed: Level) -> Level {
        if proposed < Level::L7 { proposed } else { proposed.max(self.newest) }
    }

    pub fn note_commit(&mut self, level: Level, previous: Commit) {
        if level.formats().answers > self.newest.formats().answers {
            self.last_of_earlier_rules = previous;
        }
        self.newest = self.newest.max(level);
    }

    pub fn too_old_for_next<'a>(&self, followers: impl Iterator<Item = &'a String>) -> Vec<String> {
        followers.filter(|name| self.followers.get(*name) <= Some(&self.newest)).cloned().collect()
    }
}
