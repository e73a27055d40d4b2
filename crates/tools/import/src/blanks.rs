//! Keeps the zeros of `--blank-vectors` from replacing real vectors, which another file or writer may have brought.

use std::collections::{HashMap, HashSet};

use tidemark_client::{
    Error, Loader,
    api::{HeldDocument, Op},
};
use tidemark_core::{Index, Revision};

pub fn is_blank(values: &[f32]) -> bool {
    values.iter().all(|&value| value == 0.0)
}

/// A dense vector, or token vectors laid end to end. Nothing if they are sealed or absent.
pub fn held_values(held: &HeldDocument) -> Option<Vec<f32>> {
    held.vector.clone().or_else(|| Some(held.tokens.as_ref()?.concat()))
}

/// Withheld vectors can't be read, but an admin may release them.
fn may_be_real(held: &HeldDocument) -> bool {
    held.veiled || held_values(held).is_some_and(|values| !is_blank(&values))
}

fn puts_real_vectors(op: &Op) -> bool {
    op.vector.iter().map(|it| &*it.0).chain(op.tokens.iter().map(|it| &*it.values)).any(|it| !is_blank(it))
}

/// Drops those of the ops at the places `blanks` whose filing has real vectors, in the index or among the other ops.
/// Under a redaction, vectors of a lower revision are about to be sealed, and so don't count.
/// Also returns the ids whose zeros are left.
pub async fn drop_needless(
    loader: &Loader,
    index: Index,
    ops: Vec<Op>,
    blanks: &[usize],
    redacts: bool,
) -> Result<(Vec<Op>, HashSet<String>), Error> {
    if blanks.is_empty() {
        return Ok((ops, HashSet::new()));
    }
    let ids: Vec<_> = blanks.iter().map(|&place| ops[place].id.clone()).collect();
    let held = loader.read(index, &ids).await?;
    let in_index =
        held.iter().filter(|held| may_be_real(held)).filter_map(|held| Some((&held.id, held.revision?)));
    let in_batch = ops.iter().filter(|op| puts_real_vectors(op)).map(|op| (&op.id, op.revision));
    let mut real = HashMap::<_, Revision>::new();
    for (id, revision) in in_index.chain(in_batch) {
        real.entry(id).and_modify(|highest| *highest = revision.max(*highest)).or_insert(revision);
    }
    let is_needless = |op: &Op| real.get(&op.id).is_some_and(|&real| !redacts || real >= op.revision);
    let needless: HashSet<_> = blanks.iter().filter(|&&place| is_needless(&ops[place])).collect();
    let left =
        blanks.iter().filter(|place| !needless.contains(place)).map(|&place| ops[place].id.clone()).collect();
    let kept = ops.into_iter().enumerate().filter(|(place, _)| !needless.contains(place));
    Ok((kept.map(|(_, op)| op).collect(), left))
}
