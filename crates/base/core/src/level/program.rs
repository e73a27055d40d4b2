//! The levels that one program can speak.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use super::Level;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub oldest: Level,
    pub newest: Level,
}

impl Program {
    pub const RELEASE: Self = Self { oldest: Level::OLDEST, newest: Level::NEWEST };
    /// What tests upgrade to. Only a development build, or one with the feature `next-level`, can be it.
    pub const REHEARSAL: Self = Self { oldest: Level::NEWEST, newest: Level::LAST };

    /// A development build is the rehearsal if `TIDEMARK_NEXT_LEVEL` is set, which spares the tests another build.
    pub fn of_this_process() -> Self {
        let is_asked = cfg!(debug_assertions) && std::env::var_os("TIDEMARK_NEXT_LEVEL").is_some();
        if is_asked || cfg!(feature = "next-level") { Self::REHEARSAL } else { Self::RELEASE }
    }

    /// A program whose level has yet to be released names it, so that a status tells it from the last release.
    pub fn version(self) -> &'static str {
        static UNRELEASED: LazyLock<String> =
            LazyLock::new(|| format!("{}+level{}", env!("CARGO_PKG_VERSION"), Level::NEWEST.number()));
        if self.newest > Level::NEWEST {
            concat!(env!("CARGO_PKG_VERSION"), "+next")
        } else if self.newest > Level::RELEASED {
            &UNRELEASED
        } else {
            env!("CARGO_PKG_VERSION")
        }
    }

    pub fn speaks(self, level: Level) -> bool {
        (self.oldest..=self.newest).contains(&level)
    }

    /// What an operator should do about a cluster whose level it does not speak.
    pub fn remedy(self, cluster: Level) -> String {
        let Self { oldest, newest } = self;
        let version = self.version();
        if cluster > newest {
            format!(
                "this program is too old: the cluster is at level {cluster}, and version {version} knows levels up to \
                 {newest}. A finished upgrade can't be undone, so run the version that the other nodes run"
            )
        } else {
            format!(
                "this program is too new: the cluster is at level {cluster}, and version {version} speaks levels from \
                 {oldest} on. Upgrade one release at a time, and run `tidemark admin upgrade finish` after each"
            )
        }
    }
}

impl Default for Program {
    fn default() -> Self {
        Self::RELEASE
    }
}
