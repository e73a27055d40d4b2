//! Judges reads, documents and the list of missing ones, and what any answer shows of a document.

use serde_json::Value;
use tidemark_api::{Fields, HeldDocument, MissingDocument, ReadResponse, Stages};
use tidemark_core::{Commit, Commits, Index, PerIndex, Revision};

use super::{
    Oracle, Verdict,
    model::{Put, Sealed, Window},
    only,
    ranking::VECTOR_TOLERANCE,
    require,
};
use crate::{
    Promise,
    history::{Call, Doc, Document, Entry, Read},
};

pub fn window<T>(call: &Call<T>, deletes_through: Commits) -> Window {
    Window { sent: call.sent, received: call.received, deletes_through }
}

pub fn deletes_through(stages: &Stages) -> Commits {
    stages.map(|stage| stage.commit.max(stage.deletes_through))
}

fn close(stored: &[f32], sent: &[f32]) -> bool {
    let squared_distance: f32 = stored.iter().zip(sent).map(|(a, b)| (a - b) * (a - b)).sum();
    stored.len() == sent.len() && f64::from(squared_distance.sqrt()) <= VECTOR_TOLERANCE
}

fn has_content(held: &HeldDocument) -> bool {
    held.text.is_some() || held.fields.is_some() || held.vector.is_some() || held.tokens.is_some()
}

/// Only one fault of an answer is reported, and no other may hide a leak.
fn worst(verdicts: impl Iterator<Item = Verdict>) -> Verdict {
    let faults = verdicts.filter_map(Result::err);
    faults
        .min_by_key(|(promise, _)| !matches!(promise, Promise::Sealed | Promise::Intersection))
        .map_or(Ok(()), Err)
}

impl Oracle {
    pub(super) fn judge_read(&self, read: &Read, answer: &ReadResponse) -> Verdict {
        let answered = answer.documents.iter().map(|held| self.header.corpus.doc(&held.id));
        require!(
            answered.eq(read.docs.iter().copied().map(Some)),
            Saved,
            "a read returned other ids than it named"
        );
        read.docs
            .iter()
            .zip(&answer.documents)
            .try_for_each(|(&doc, held)| self.judge_held(read, answer.commit, doc, held))
    }

    fn judge_held(&self, read: &Read, commit: Commit, doc: Doc, held: &HeldDocument) -> Verdict {
        let (index, record, shown) = (read.index, self.model.record(doc), has_content(held));
        let window = window(&read.call, only(index, commit));
        require!(
            !shown || held.revision.is_some_and(|revision| record.sealed(revision, &window) != Sealed::Yes),
            Sealed,
            "a read of {index} commit {commit} shows {doc}, which is sealed"
        );
        let state = record.at(index, commit);
        let expected =
            (state.held.as_ref().map(|put| put.revision.0), state.deleted.map(|deleted| deleted.0));
        let found = (held.revision.map(|held| held.0), held.deleted_revision.map(|deleted| deleted.0));
        require!(
            found == expected,
            Saved,
            "{index} commit {commit} has {doc} as (held, deleted) {found:?}, but the writes make {expected:?}"
        );
        let sealed = state.held.as_ref().map_or(Sealed::Yes, |put| record.sealed(put.revision, &window));
        if let Some(put) = state.held.as_ref().filter(|put| !put.disputed && (shown || sealed == Sealed::No))
        {
            require!(
                self.is_content(index, doc, put, held),
                Saved,
                "{index} commit {commit} has other content for {doc}: {held:?}"
            );
        }
        Ok(())
    }

    /// Looks past a failed answer's first fault for one that no early delete explains: a wrong hit, or a wrong document in a
    /// read that does not itself show such a delete.
    pub(super) fn judge_despite_early_deletes(&self, entry: &Entry) -> Verdict {
        match entry {
            Entry::Read(read @ Read { call: Call { outcome: Ok(answer), .. }, .. }) => {
                let verdicts = read.docs.iter().zip(&answer.documents).map(|(&doc, held)| {
                    let state = self.model.record(doc).at(read.index, answer.commit);
                    let left = state
                        .held
                        .as_ref()
                        .map(|put| put.revision)
                        .filter(|&it| Some(it) > held.deleted_revision);
                    match self.judge_held(read, answer.commit, doc, held) {
                        Err((Promise::Saved, _))
                            if held.deleted_revision > state.deleted && held.revision == left =>
                        {
                            Ok(())
                        }
                        verdict => verdict,
                    }
                });
                worst(verdicts)
            }
            Entry::Search(search) => {
                let Ok(answer) = &search.call.outcome else { return Ok(()) };
                let window = window(&search.call, deletes_through(&answer.stages));
                let hits = answer.hits.iter().filter_map(|hit| Some((self.header.corpus.doc(&hit.id)?, hit)));
                worst(hits.map(|(doc, hit)| {
                    self.judge_shown(doc, hit.revisions, &hit.fields, answer.at(), &window).map(drop)
                }))
            }
            _ => Ok(()),
        }
    }

    fn is_content(&self, index: Index, doc: Doc, put: &Put, held: &HeldDocument) -> bool {
        let content = &put.content;
        match index {
            Index::Keyword => {
                held.text == Some(self.header.corpus.text(&content.words))
                    && held.fields.as_ref().is_some_and(|fields| self.are_fields(doc, put, fields))
            }
            Index::Dense => held.vector.as_ref().is_some_and(|vector| close(vector, &content.vector)),
            Index::Token => held.tokens.as_ref().is_some_and(|rows| {
                rows.len() == content.tokens.len()
                    && rows.iter().zip(&content.tokens).all(|(a, b)| close(a, b))
            }),
        }
    }

    fn are_fields(&self, doc: Doc, put: &Put, fields: &Fields) -> bool {
        serde_json::from_str::<Value>(fields.json()).ok()
            == Some(self.header.corpus.fields(doc, &put.content))
    }

    /// Checks that a document in an answer is eligible and is the one in the pinned views. Returns its puts.
    pub(super) fn judge_shown(
        &self,
        doc: Doc,
        revisions: PerIndex<Revision>,
        fields: &Fields,
        at: Commits,
        window: &Window,
    ) -> Result<PerIndex<&Put>, (Promise, String)> {
        let record = self.model.record(doc);
        let Some(puts) = record.held_by_all(at) else {
            return Err((
                Promise::Intersection,
                format!("{doc} is shown at {at}, where not every index holds it"),
            ));
        };
        let expected = puts.map(|put| put.revision);
        let deleted = at.iter().filter_map(|(index, &commit)| record.at(index, commit).deleted).max();
        require!(
            expected.values().all(|&revision| Some(revision) > deleted),
            Intersection,
            "{doc} is shown at {at}, where it is deleted"
        );
        require!(
            record.any_sealed(&puts, window) != Sealed::Yes,
            Sealed,
            "{doc} is shown at {at} with {expected:?}, though sealed"
        );
        require!(
            revisions == expected,
            OneCommit,
            "{doc} has {revisions:?} at {at}, but the writes make {expected:?}"
        );
        require!(
            puts.keyword.disputed || self.are_fields(doc, puts.keyword, fields),
            OneCommit,
            "{doc} has the fields of another put at {at}: {}",
            fields.json()
        );
        Ok(puts)
    }

    pub(super) fn judge_document(&self, Document { doc, session, call }: &Document) -> Verdict {
        let Ok(answer) = &call.outcome else {
            // Held at the session's commits and never sealed since, it is held at all later ones.
            let (record, window) = (self.model.record(*doc), window(call, Commits::default()));
            let puts = record.held_by_all(session.0).filter(|_| session.0.reaches(&self.horizon));
            let eligible = puts.is_some_and(|puts| record.any_sealed(&puts, &window) == Sealed::No);
            require!(!eligible, Full, "{doc} was not found, though it is eligible from {session} on");
            return Ok(());
        };
        let (at, window) =
            (answer.stages.map(|stage| stage.commit), window(call, deletes_through(&answer.stages)));
        let put = self.judge_shown(*doc, answer.revisions, &answer.fields, at, &window)?.keyword;
        let text = self.header.corpus.text(&put.content.words);
        require!(put.disputed || answer.text == text, OneCommit, "{doc} has the text of another put at {at}");
        self.judge_stages(&answer.stages, 0, &window)
    }

    pub(super) fn judge_missing(&self, index: Index, call: &Call<Vec<MissingDocument>>) -> Verdict {
        let window = window(call, Commits::default());
        for doc in call.outcome.iter().flatten().filter_map(|missing| self.header.corpus.doc(&missing.id)) {
            let allowed = self.model.record(doc).may_be_counted(&window);
            require!(allowed, Sealed, "{doc} is listed as missing from {index}, though it is sealed");
        }
        Ok(())
    }
}
