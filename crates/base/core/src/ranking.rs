//! What the legal ranking depends on, besides the filings: the roles of fields.
//!
//! They follow from the keyword commit that a search pins. So a hold repeats its answers after an admin has given a role
//! to another field.

use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use crate::Commit;

/// The names of the fields that mean something to a search.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldRoles {
    /// Those whose words a query may ask for. A shard keeps each one's words in memory once they are searched.
    pub searchable: Vec<String>,
    /// A case's name.
    pub title: String,
    /// The citations of the case itself, and not those that it makes.
    pub citation: String,
    /// The day of its decision.
    pub date: String,
}

static DEFAULT_ROLES: LazyLock<Arc<FieldRoles>> = LazyLock::new(|| {
    Arc::new(FieldRoles {
        searchable: ["title", "citation", "judges"].map(String::from).into(),
        title: "title".into(),
        citation: "citation".into(),
        date: "filed".into(),
    })
});

/// A role that is `None` stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleChange {
    pub searchable: Option<Vec<String>>,
    pub title: Option<String>,
    pub citation: Option<String>,
    pub date: Option<String>,
}

impl RoleChange {
    const MOST_SEARCHABLE: usize = 16;
    const MOST_NAME_BYTES: usize = 64;

    pub fn check(&self) -> Result<(), String> {
        let searchable = self.searchable.as_deref().unwrap_or_default();
        if searchable.len() > Self::MOST_SEARCHABLE {
            return Err(format!("at most {} fields can be searchable", Self::MOST_SEARCHABLE));
        }
        let mut names = [&self.title, &self.citation, &self.date].into_iter().flatten().chain(searchable);
        if names.any(|name| !(1..=Self::MOST_NAME_BYTES).contains(&name.len())) {
            return Err(format!("a field with a role needs a name of 1 to {} bytes", Self::MOST_NAME_BYTES));
        }
        let is_writable =
            |name: &str| name.len() > 1 && name.bytes().all(|it| it.is_ascii_alphabetic() || it == b'_');
        match searchable.iter().find(|name| !is_writable(name)) {
            Some(name) => Err(format!(
                "{name:?} cannot be written in a query; a searchable field's name is two or more letters \
                 or `_`"
            )),
            None => Ok(()),
        }
    }

    pub fn applied_to(&self, roles: &FieldRoles) -> FieldRoles {
        FieldRoles {
            searchable: self.searchable.as_ref().unwrap_or(&roles.searchable).clone(),
            title: self.title.as_ref().unwrap_or(&roles.title).clone(),
            citation: self.citation.as_ref().unwrap_or(&roles.citation).clone(),
            date: self.date.as_ref().unwrap_or(&roles.date).clone(),
        }
    }
}

/// The roles at every commit of the keyword index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankingHistory {
    /// The last commit of a release that had no legal ranking.
    pub last_without_formula: Commit,
    /// The roles from each of these commits on, oldest first.
    changes: Vec<(Commit, Arc<FieldRoles>)>,
}

impl RankingHistory {
    /// Every barrier carries all the changes.
    pub const MOST_CHANGES: usize = 100;

    pub fn roles_at(&self, commit: Commit) -> &Arc<FieldRoles> {
        self.changes.iter().rfind(|(from, _)| *from <= commit).map_or(&DEFAULT_ROLES, |(_, roles)| roles)
    }

    pub fn newest_roles(&self) -> &Arc<FieldRoles> {
        self.roles_at(Commit::NEVER)
    }

    /// Whether a change may have been made before, and has been undone since.
    pub fn would_go_back(&self, change: &RoleChange) -> bool {
        let is_in = |roles: &FieldRoles| change.applied_to(roles) == *roles;
        !is_in(self.newest_roles()) && self.changes.iter().any(|(_, roles)| is_in(roles))
    }

    pub fn is_full(&self) -> bool {
        self.changes.len() >= Self::MOST_CHANGES
    }

    /// `commit` is the one that is being made.
    pub fn change(&mut self, commit: Commit, change: &RoleChange) {
        let roles = change.applied_to(self.newest_roles());
        if roles != **self.newest_roles() {
            self.changes.push((commit, Arc::new(roles)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_binds_from_its_commit_on_and_keeps_the_other_roles() {
        let mut history = RankingHistory::default();
        history.change(Commit(5), &RoleChange { title: Some("name".into()), ..RoleChange::default() });
        history.change(Commit(7), &RoleChange { title: Some("name".into()), ..RoleChange::default() });
        history.change(Commit(9), &RoleChange { date: Some("day".into()), ..RoleChange::default() });
        let roles = [4, 5, 8, 9].map(|commit| history.roles_at(Commit(commit)));
        assert_eq!(
            roles.map(|roles| (&*roles.title, &*roles.date)),
            [("title", "filed"), ("name", "filed"), ("name", "filed"), ("name", "day")]
        );
        assert_eq!(history.changes.len(), 2);
    }
}
