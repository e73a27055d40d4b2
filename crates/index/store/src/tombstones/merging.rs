//! Merging the files of one stack, and splitting a stack that has grown large.

use std::{io, ops::Range, sync::Arc};

use tidemark_core::Commits;

use super::{
    TombstoneFile,
    cold::{FOLDER, Stack},
    deleted::united,
    saving::Draft,
};
use crate::{Store, StoreConfig, StoreError};

/// Each file of a stack has this many times the documents of all the newer ones. A look-up then tests four or five
/// filters, and a document is rewritten about twenty times in all.
const GROWTH: u64 = 8;
/// A stack is split once it has this share of the documents.
const STACK_ONE_IN: u64 = 32;
/// Generous, for judging whether the disk will always have room to rewrite a stack.
const DOCUMENT_BYTES: u64 = 40;

fn documents(files: &[Arc<TombstoneFile>]) -> u64 {
    files.iter().map(|file| file.documents()).sum()
}

/// The files that are due to be merged, and into how many stacks.
fn due(files: &[Arc<TombstoneFile>], most_documents: u64) -> impl Iterator<Item = (Range<usize>, u64)> {
    let split =
        (documents(files) > most_documents).then(|| (0..files.len(), 2 * documents(files) / most_documents));
    let is_outgrown =
        move |&first: &usize| files[first].documents() <= GROWTH * documents(&files[first + 1..]);
    split.into_iter().chain((0..files.len()).filter(is_outgrown).map(move |first| (first..files.len(), 1)))
}

impl Store {
    /// Makes the merge that is due in the first stack which has one that fits. Returns whether there was any.
    pub(super) fn merge_a_stack(&self, draft: &mut Draft<'_>) -> Result<bool, StoreError> {
        let stacks = &draft.cold.stacks;
        let all: u64 = stacks.iter().map(|stack| documents(&stack.files)).sum();
        if all == 0 {
            return Ok(false);
        }
        let space = self.disk.space().map_err(StoreError::io(FOLDER))?;
        let most_documents = (all / STACK_ONE_IN)
            .max(self.config.min_stack_documents)
            .min(StoreConfig::rewritable_bytes(space.total_bytes) / DOCUMENT_BYTES)
            .max(2);
        let chosen = stacks.iter().enumerate().find_map(|(place, Stack { files, .. })| {
            let bytes = |run: &Range<usize>| files[run.clone()].iter().map(|file| file.bytes).sum::<u64>();
            Some((place, due(files, most_documents).find(|(run, _)| bytes(run) <= space.free_bytes / 2)?))
        });
        let Some((place, (run, pieces))) = chosen else { return Ok(false) };
        let oldest = *self.documents.oldest_saved.lock();
        draft.merge(place, run, pieces, &oldest).map_err(StoreError::io(FOLDER))?;
        Ok(true)
    }
}

impl Draft<'_> {
    /// The first piece stays on the stack, and each other one begins a new stack.
    fn merge(
        &mut self,
        mut place: usize,
        run: Range<usize>,
        pieces: u64,
        oldest: &Commits,
    ) -> io::Result<()> {
        let inputs = Vec::from_iter(self.cold.stacks[place].files.drain(run));
        let piece_documents = documents(&inputs).div_ceil(pieces) as usize;
        let mut output = None;
        for (count, mut deleted) in united(inputs.iter().map(|input| input.all())).enumerate() {
            if count > 0 && count.is_multiple_of(piece_documents) {
                self.add_to_stack(place, output.take())?;
                place += 1;
                self.cold.stacks.insert(place, Stack { from: deleted.key, files: Vec::new() });
            }
            deleted.forget_commits(oldest);
            self.push(&mut output, &deleted)?;
        }
        self.add_to_stack(place, output)
    }
}
