//! The form in which a record is stored, sent and hashed.
//!
//! A record that an earlier release made has the bytes that it gave it, so the hashes of old logs still hold.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{BatchRef, Delete, HeldChange, Record};
use crate::{Commit, CommitStamp, FilingFact, Veil};

#[derive(Serialize, Deserialize)]
pub(super) struct Form<'a> {
    pub stamp: CommitStamp,
    pub previous_hash: u64,
    pub batches: Cow<'a, [BatchRef]>,
    pub deletes: Cow<'a, [Delete]>,
    pub floor: Commit,
    pub tail: Tail<'a>,
}

/// The first three variants are those of [`HeldChange`]. All but the last are those of earlier releases.
#[derive(Serialize, Deserialize)]
pub(super) enum Tail<'a> {
    Same,
    All(Cow<'a, [Commit]>),
    Some { added: Cow<'a, [Commit]>, removed: Cow<'a, [Commit]> },
    WithVeils(Cow<'a, HeldChange>, Cow<'a, [Veil]>),
    WithFacts(Cow<'a, HeldChange>, Cow<'a, [Veil]>, Cow<'a, [FilingFact]>),
}

impl<'a> From<&'a Record> for Form<'a> {
    fn from(
        Record { stamp, previous_hash, batches, deletes, veils, facts, floor, held, is_of_earlier_release }: &'a Record,
    ) -> Self {
        let tail = match held {
            _ if !is_of_earlier_release => Tail::WithFacts(Cow::Borrowed(held), veils.into(), facts.into()),
            _ if !veils.is_empty() => Tail::WithVeils(Cow::Borrowed(held), veils.into()),
            HeldChange::Same => Tail::Same,
            HeldChange::All(all) => Tail::All(all.into()),
            HeldChange::Some { added, removed } => {
                Tail::Some { added: added.into(), removed: removed.into() }
            }
        };
        Self {
            stamp: *stamp,
            previous_hash: *previous_hash,
            batches: batches.into(),
            deletes: deletes.into(),
            floor: *floor,
            tail,
        }
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Form::from(self).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Form { stamp, previous_hash, batches, deletes, floor, tail } = Form::deserialize(from)?;
        let is_of_earlier_release = !matches!(tail, Tail::WithFacts(..));
        let mut facts = Vec::new();
        let (held, veils) = match tail {
            Tail::Same => (HeldChange::Same, Vec::new()),
            Tail::All(all) => (HeldChange::All(all.into()), Vec::new()),
            Tail::Some { added, removed } => {
                (HeldChange::Some { added: added.into(), removed: removed.into() }, Vec::new())
            }
            Tail::WithVeils(held, veils) => (held.into_owned(), veils.into()),
            Tail::WithFacts(held, veils, own) => {
                facts = own.into();
                (held.into_owned(), veils.into())
            }
        };
        Ok(Self {
            stamp,
            previous_hash,
            batches: batches.into(),
            deletes: deletes.into(),
            veils,
            facts,
            floor,
            held,
            is_of_earlier_release,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Commits, DocKey, MarkKind, Revision, VectorMark};

    #[test]
    fn a_record_keeps_its_old_bytes_unless_it_has_veils_which_its_hash_covers() {
        let some = HeldChange::Some { added: vec![Commit(4)], removed: vec![Commit(2)] };
        for held in [HeldChange::Same, HeldChange::All(vec![Commit(3)]), some] {
            let deletes = vec![Delete { key: DocKey::of("a"), revision: Revision(2) }];
            let plain =
                Record { deletes, held, floor: Commit(1), is_of_earlier_release: true, ..Record::default() };
            let old =
                (plain.stamp, plain.previous_hash, &plain.batches, &plain.deletes, plain.floor, &plain.held);
            assert_eq!(postcard::to_stdvec(&plain), postcard::to_stdvec(&old));

            let veiled = Record { veils: vec![Veil::whole(DocKey::of("b"), Revision(1))], ..plain.clone() };
            assert_ne!(veiled.digest(), plain.digest());
            let mark = VectorMark { key: DocKey::of("b"), kind: MarkKind::Veiled, at: Commits::default() };
            let newer = Record { is_of_earlier_release: false, ..veiled.clone() };
            assert_ne!(newer.digest(), veiled.digest());
            let marked = Record { facts: vec![FilingFact::VectorMark(mark)], ..newer.clone() };
            assert_ne!(marked.digest(), newer.digest());
            for record in [plain, veiled, newer, marked] {
                assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&record).unwrap()), Ok(record));
            }
        }
    }
}
