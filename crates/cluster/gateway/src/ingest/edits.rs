//! What a batch's patches change, and how they stand to its other ops. Nothing here does any I/O.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, value::RawValue};
use tidemark_api::{ApiError, ErrorCode, Fields, Op, OpKind};
use tidemark_core::{Commit, DocKey, Revision, limits::MAX_FIELDS_BYTES};

use super::fields;
use crate::error::check_at_most;

/// One op's change. No name is in both parts.
struct Edit {
    set: Vec<(String, Box<RawValue>)>,
    unset: BTreeSet<String>,
}

pub struct Patches {
    pub all: Vec<Patch>,
    /// They may replace no value that has come since this commit, as clients count.
    pub first_stamp: Option<Commit>,
}

/// All of a batch's edits of one revision that the index must hold, in order.
pub struct Patch {
    /// That of its first op.
    pub place: usize,
    pub id: String,
    pub key: DocKey,
    pub revision: Revision,
    edits: Vec<Edit>,
}

impl Patch {
    /// The fields after it, unless they are the same.
    pub fn apply(&self, json: &str) -> Result<Option<String>, ApiError> {
        apply(json, &self.edits).map_err(|error| error.in_op(self.place, &self.id))
    }
}

/// Whether going from the fields `now` to `next` changes one that has changed since they were `earlier`.
pub fn changes_again(earlier: &str, now: &str, next: &str) -> Result<bool, ApiError> {
    let [earlier, now, next] =
        [earlier, now, next].map(|json| fields::entries(json).map(BTreeMap::from_iter));
    let (earlier, now, next) = (earlier?, now?, next?);
    let differs = |other: &BTreeMap<String, &RawValue>, name| match (now.get(name), other.get(name)) {
        (Some(one), Some(other)) => !is_same(one, other),
        (one, other) => one.is_some() != other.is_some(),
    };
    Ok(now.keys().chain(next.keys()).any(|name| differs(&next, name) && differs(&earlier, name)))
}

/// Takes the patches out of a checked batch, and leaves every op in its place.
///
/// A patch of a revision that the batch has just put changes that put. One of a revision that the batch then replaces or deletes
/// is dropped, so that a retry of such a batch is answered as it was. One that follows such an op is refused.
pub fn take_patches(ops: &mut [Op]) -> Result<Vec<Patch>, ApiError> {
    if ops.iter().all(|op| op.op != OpKind::Patch) {
        return Ok(Vec::new());
    }
    let mut last_puts = BTreeMap::new();
    let mut ended_through = BTreeMap::<_, u64>::new();
    for (place, op) in ops.iter().enumerate() {
        let (key, is_put) = (DocKey::of(&op.id), op.op == OpKind::Put);
        let ended = ended_through.entry(key).or_default();
        if op.op == OpKind::Patch {
            if op.revision.0 <= *ended {
                let message =
                    format!("an earlier op of the batch deletes or replaces revision {}", op.revision);
                return Err(ApiError::new(ErrorCode::RevisionDiffers, message).in_op(place, &op.id));
            }
            continue;
        }
        *ended = (op.revision.0 - u64::from(is_put)).max(*ended);
        if is_put {
            last_puts.insert((key, op.revision), place);
        }
    }
    let mut patches = BTreeMap::new();
    for (place, op) in ops.iter_mut().enumerate().filter(|(_, op)| op.op == OpKind::Patch) {
        let (key, revision) = (DocKey::of(&op.id), op.revision);
        let is_ended = ended_through.get(&key).is_some_and(|&ended| revision.0 <= ended);
        if is_ended || last_puts.get(&(key, revision)).is_some_and(|&put| put > place) {
            continue;
        }
        let set = fields::entries(op.set.as_ref().map_or("{}", Fields::json))?;
        let set = set.into_iter().map(|(name, value)| (name, value.to_owned())).collect();
        let edit = Edit { set, unset: op.unset.take().into_iter().flatten().collect() };
        let new = || Patch { place, id: op.id.clone(), key, revision, edits: Vec::new() };
        patches.entry((key, revision)).or_insert_with(new).edits.push(edit);
    }
    let mut of_held = Vec::new();
    for (revision, patch) in patches {
        let Some(&put) = last_puts.get(&revision) else {
            of_held.push(patch);
            continue;
        };
        let fields = &mut ops[put].fields;
        if let Some(json) = patch.apply(fields.as_ref().map_or("{}", Fields::json))? {
            *fields = Some(Fields::from_json(json).expect("it is made of JSON"));
        }
    }
    of_held.sort_unstable_by_key(|patch| patch.place);
    Ok(of_held)
}

/// Other fields keep their order and spelling.
fn apply(json: &str, edits: &[Edit]) -> Result<Option<String>, ApiError> {
    let before = fields::entries(json)?;
    let mut after =
        BTreeMap::from_iter(before.iter().zip(0..).map(|((name, value), rank)| (&**name, (rank, *value))));
    let mut ranks = before.len()..;
    for Edit { set, unset } in edits {
        let names =
            BTreeSet::from_iter(set.iter().map(|(name, _)| &**name).chain(unset.iter().map(|it| &**it)));
        let others = after.keys().filter(|name| !names.contains(*name));
        check_spellings(names.iter().copied().filter(|name| !after.contains_key(name)), others.copied())?;
        for name in unset {
            after.remove(&**name);
        }
        for ((name, value), rank) in set.iter().zip(&mut ranks) {
            after.entry(name).or_insert((rank, value)).1 = value;
        }
    }
    let is_kept =
        |(name, old): &(String, &RawValue)| after.get(&**name).is_some_and(|new| is_same(old, new.1));
    if after.len() == before.len() && before.iter().all(is_kept) {
        return Ok(None);
    }
    let mut after = Vec::from_iter(after);
    after.sort_unstable_by_key(|(_, (rank, _))| *rank);
    let members = after.into_iter().map(|(name, (_, value))| format!("{}:{value}", Value::from(name)));
    let json = format!("{{{}}}", Vec::from_iter(members).join(","));
    check_at_most("`fields`, once patched,", json.len(), MAX_FIELDS_BYTES, "bytes")?;
    Ok(Some(json))
}

/// A patch of `Matter` would leave `matter` as it is, and with it the filing on the wrong side of a wall.
fn check_spellings<'a>(
    new: impl Iterator<Item = &'a str>,
    others: impl Iterator<Item = &'a str>,
) -> Result<(), ApiError> {
    let plain = |name: &str| name.trim().to_lowercase();
    let new = BTreeMap::from_iter(new.map(|name| (plain(name), name)));
    match others.filter(|_| !new.is_empty()).find_map(|other| Some((new.get(&plain(other))?, other))) {
        Some((new, other)) => Err(ApiError::invalid(format!(
            "the filing has no field {new:?}, but has {other:?}. Patch that one, or name it in `unset` too"
        ))),
        None => Ok(()),
    }
}

/// Numbers are compared as they are written, since two long ones may round alike.
fn is_same(one: &RawValue, other: &RawValue) -> bool {
    let read = |raw: &RawValue| serde_json::from_str::<Value>(raw.get()).ok().filter(|it| !it.is_number());
    one.get() == other.get() || read(one).is_some_and(|one| Some(one) == read(other))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn patch(revision: u64, set: &str, unset: &[&str]) -> Op {
        let unset = unset.iter().map(|&name| name.into()).collect();
        Op::patch("a", Revision(revision), Fields::from_json(set.into()).unwrap(), unset)
    }

    fn put(revision: u64) -> Op {
        Op::put_text("a", Revision(revision), "", Fields::from_json(r#"{"x":1}"#.into()).ok())
    }

    fn applied(json: &str, mut ops: Vec<Op>) -> Result<Option<String>, ApiError> {
        take_patches(&mut ops).unwrap()[0].apply(json)
    }

    #[test]
    fn edits_apply_in_order_and_leave_other_fields_as_they_were_written() {
        let held = r#"{"z": 1.50, "b": "x", "\u0061": [ "p" ], "n": 123456789012345678901}"#;
        let ops = vec![patch(1, r#"{"b":"y","c":1}"#, &["a"]), patch(1, r#"{"d":true}"#, &["c", "none"])];
        let expected = r#"{"z":1.50,"b":"y","n":123456789012345678901,"d":true}"#;
        assert_eq!(applied(held, ops).unwrap().unwrap(), expected);
        assert_eq!(applied(held, vec![patch(1, r#"{"a":["p"],"b":"\u0078"}"#, &["none"])]).unwrap(), None);
        assert!(applied(held, vec![patch(1, r#"{"n":123456789012345678902}"#, &[])]).unwrap().is_some());
    }

    #[test]
    fn only_a_change_of_a_changed_field_counts() {
        let (earlier, now) = (r#"{"kept":1,"edited":1,"removed":1}"#, r#"{"kept":1,"edited":2,"added":2}"#);
        for (set, unset, counts) in [
            (r#"{"kept":3,"new":3,"edited":2}"#, &["removed"][..], false),
            ("{}", &["kept"], false),
            (r#"{"edited":1}"#, &[], true),
            (r#"{"removed":1}"#, &[], true),
            ("{}", &["added"], true),
        ] {
            let next = applied(now, vec![patch(1, set, unset)]).unwrap().unwrap();
            assert_eq!(changes_again(earlier, now, &next).unwrap(), counts, "{next}");
        }
    }

    #[test]
    fn another_spelling_of_a_fields_name_is_refused_unless_it_replaces_that() {
        let held = r#"{"matter":"M-1"}"#;
        for (set, unset) in [(r#"{"Matter":"M-7"}"#, &[][..]), ("{}", &["MATTER "])] {
            assert!(
                applied(held, vec![patch(1, set, unset)]).unwrap_err().message.contains(r#"has "matter""#)
            );
        }
        let renamed = applied(held, vec![patch(1, r#"{"Matter":"M-7"}"#, &["matter"])]).unwrap().unwrap();
        assert_eq!(renamed, r#"{"Matter":"M-7"}"#);
    }

    #[test]
    fn fields_may_not_outgrow_their_limit() {
        let long = |name: &str| format!(r#"{{"{name}":"{}"}}"#, "x".repeat(MAX_FIELDS_BYTES / 2));
        assert!(applied(&long("a"), vec![patch(1, &long("b"), &["a"])]).is_ok());
        assert!(applied(&long("a"), vec![patch(1, &long("b"), &[])]).unwrap_err().message.contains("ops[0]"));
    }

    #[test]
    fn a_patch_follows_the_other_ops_of_its_batch() {
        let set = || patch(2, r#"{"y":2}"#, &[]);
        let delete = |revision| Op::delete("a", Revision(revision));
        for (mut ops, asks_index, fields) in [
            (vec![put(2), set()], false, Some(r#"{"x":1,"y":2}"#)),
            (vec![put(2), set(), put(2)], false, Some(r#"{"x":1}"#)),
            (vec![set(), put(3)], false, Some(r#"{"x":1}"#)),
            (vec![put(1), set()], true, Some(r#"{"x":1}"#)),
            (vec![set(), delete(2)], false, None),
            (vec![set(), delete(1)], true, None),
        ] {
            assert_eq!(take_patches(&mut ops).unwrap().len(), usize::from(asks_index), "{ops:?}");
            assert_eq!(ops.iter().rev().find_map(|op| op.fields.as_ref()).map(Fields::json), fields);
        }
        for mut ops in [vec![delete(2), set()], vec![put(3), set()]] {
            assert_eq!(take_patches(&mut ops).err().map(|it| it.code), Some(ErrorCode::RevisionDiffers));
        }
    }
}
