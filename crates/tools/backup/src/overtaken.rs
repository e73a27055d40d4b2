//! Restored texts that a writer had corrected before they landed.
//!
//! Such a text loses by its stamp, and the writer's passes for its revision's first. A wall would then show the restored vectors,
//! which are of the loser, beside it. So those are put once more, marked as corrected, before any analyst can read them.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use tidemark_core::{
    Commit, Commits, DocKey, Index, Level, PutStamp, PutVersion, Revision, SlotRange, View, record::Put,
};
use tidemark_log::Submission;
use tidemark_wire::shard::{ExportPuts, GetStandings, Past, Pasts};

use crate::{Cluster, error::Result};

/// Their token vectors fit in one submission.
const KEYS_AT_ONCE: usize = 8;

pub(crate) struct Overtaken<'a> {
    cluster: &'a Cluster,
    texts: RefCell<BTreeMap<DocKey, Revision>>,
}

impl<'a> Overtaken<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, texts: RefCell::default() }
    }

    /// `restored` are keyword puts that had all been saved by that commit. Level 7 has no way to mark a row.
    pub async fn look_at(&self, restored: &[Put], saved: Commit) -> Result<()> {
        if self.cluster.env.level() < Level::L8 {
            return Ok(());
        }
        let keys = Vec::from_iter(restored.iter().map(|put| put.key));
        let least = Commits { keyword: saved, ..Commits::default() };
        let has_won = |place: usize, held: PutVersion| {
            held.revision == restored[place].revision && held > restored[place].version()
        };
        let note = |place: usize, held: Put| {
            let (one, other) = (&held.content, &restored[place].content);
            if !tidemark_keyword::is_same(one, other) && !tidemark_keyword::is_patch(one, other) {
                self.texts.borrow_mut().insert(held.key, held.revision);
            }
        };
        self.read_held(Index::Keyword, &keys, least, has_won, note).await
    }

    /// To be called once all puts are saved.
    pub async fn mark_vectors(self) -> Result<()> {
        let texts = self.texts.take();
        if texts.is_empty() {
            return Ok(());
        }
        let (keys, offsets) =
            (Vec::from_iter(texts.keys().copied()), self.cluster.passed().await?.terms.numbering.offsets);
        let newest = self.cluster.newest().await?;
        for index in [Index::Dense, Index::Token] {
            for keys in keys.chunks(KEYS_AT_ONCE) {
                let is_restored = |place: usize, held: PutVersion| {
                    held.revision == texts[&keys[place]] && held.stamp < PutStamp::at(Commit(offsets[index]))
                };
                let mut puts = Vec::new();
                // It must beat the restored put, and none of the writers'.
                let again = |_, put: Put| puts.push(Put { stamp: PutStamp(put.stamp.0 + 1), ..put });
                self.read_held(index, keys, newest.map(|it| it.commit), is_restored, again).await?;
                let corrected = Some(newest.keyword.time);
                let past =
                    |put: &Put| Past { key: put.key, version: put.version(), corrected, stamp_rise: 0 };
                if let Some(directive) = Pasts(puts.iter().map(past).collect()).directive_for(&puts) {
                    let submission =
                        Submission { puts, directives: vec![directive], ..Submission::default() };
                    self.cluster.submit(index, submission).await?;
                }
            }
        }
        Ok(())
    }

    /// Gives `take` each wanted put that the index holds, with its place among the keys.
    async fn read_held(
        &self,
        index: Index,
        keys: &[DocKey],
        least: Commits,
        is_wanted: impl Fn(usize, PutVersion) -> bool,
        mut take: impl FnMut(usize, Put),
    ) -> Result<()> {
        let mut done = 0;
        while let Some(first) = keys.get(done) {
            let at = Cell::new(least);
            let call = |slots: SlotRange, view: View| {
                at.set(view.at);
                let keys = keys[done..].iter().copied().take_while(|&key| slots.contains(key));
                GetStandings { view, keys: keys.collect() }
            };
            let standings = self.cluster.ask_newest(first.slot(), least, call).await?;
            let wanted = (done..).zip(&standings).filter(|(place, it)| {
                let stamp = it.stamps[index];
                it.held[index].is_some_and(|revision| is_wanted(*place, PutVersion { revision, stamp }))
            });
            let wanted = Vec::from_iter(wanted.map(|(place, _)| place));
            let (at, mut rest) = (at.get(), &wanted[..]);
            while let Some(&place) = rest.first() {
                let export = |slots: SlotRange, _| {
                    let keys = rest.iter().map(|&place| keys[place]).take_while(|&key| slots.contains(key));
                    ExportPuts { index, at: at[index], keys: keys.collect() }
                };
                let puts = self.cluster.ask_newest(keys[place].slot(), at, export).await?;
                let count = puts.len();
                rest.iter().zip(puts).for_each(|(&place, put)| take(place, put));
                rest = &rest[count..];
            }
            done += standings.len();
        }
        Ok(())
    }
}
