//! The writers' common source. It hands each change to every index, late, out of order and sometimes twice.

use std::{rc::Rc, time::Duration};

use tidemark_core::{Commit, Commits, Index, PerIndex, Revision, Timestamp};
use tokio::time::{Instant, sleep};

use super::{Run, WRITERS_PER_INDEX};
use crate::{
    Gateway,
    corpus::{GAUGE_LENGTHS, LASTING},
    history::{Change, Doc},
    random::Random,
};

/// Enough that a cut at `candidates` matters, and few enough that the oracle scores them all.
const FILINGS: usize = 120;
/// The source waits while a writer has this many deliveries to make.
const MAX_BACKLOG: usize = 200;
const USUAL_DELAY: Duration = Duration::from_millis(150);
/// Only on a cluster of its own, since a late document makes everyone's searches staler.
const LONG_DELAY: Duration = Duration::from_secs(3);

/// Changes that one writer has yet to deliver, in one batch.
pub struct Delivery {
    pub changes: Vec<Change>,
    pub due: Instant,
    /// The cluster's time when the source made them.
    pub made: Option<Timestamp>,
    /// Set for a late copy of a draft that is being corrected.
    pub stamp: Option<Commit>,
    _undelivered: Rc<()>,
}

struct Filing {
    doc: Doc,
    revision: u64,
    present: bool,
    /// The newest acknowledged commits when its revision was made.
    revised_after: Commits,
    /// Shared with each of its deliveries, until that is acknowledged.
    undelivered: Rc<()>,
}

impl Filing {
    fn edit(&mut self) -> Change {
        (self.revision, self.present) = (self.revision + 1, true);
        Change::Put(self.doc, Revision(self.revision), 0)
    }

    fn delete(&mut self, random: &mut Random) -> Change {
        // A delete may name the revision that it removes, or a new one.
        (self.revision, self.present) = (self.revision + u64::from(random.percent(50)), false);
        Change::Delete(self.doc, Revision(self.revision))
    }
}

impl<G: Gateway> Run<'_, G> {
    pub(super) async fn source(&self) {
        let mut random = self.fork_random();
        let new_filing = || Filing {
            doc: self.new_doc(),
            revision: 0,
            present: false,
            revised_after: Commits::default(),
            undelivered: Rc::default(),
        };
        let mut filings: Vec<_> = (0..FILINGS).map(|_| new_filing()).collect();
        self.filings.replace(filings.iter().map(|filing| filing.doc).collect());
        let mut stalled_until = PerIndex::from_fn(|_| Instant::now());
        for filing in &mut filings {
            self.hand_out(&[filing.edit()], filing, &stalled_until, &mut random);
        }
        while !self.stopped() {
            sleep(self.options.pace / 4).await;
            let backed_up =
                self.backlogs.values().flatten().any(|backlog| backlog.borrow().len() >= MAX_BACKLOG);
            if backed_up || self.stopped() {
                continue;
            }
            if self.options.alone && random.below(400) == 0 {
                stalled_until[random.pick(&Index::ALL)] = Instant::now() + random.up_to(LONG_DELAY);
            }
            let place = GAUGE_LENGTHS.len() + random.below(FILINGS - GAUGE_LENGTHS.len());
            let filing = &mut filings[place];
            let may_delete = filing.doc.0 >= LASTING;
            let revision_before = filing.revision;
            let changes = match random.below(100) {
                _ if !filing.present => vec![filing.edit()],
                // A correction: other content under the same revision. It waits until the draft is saved, so that it must win.
                0..5 if Rc::strong_count(&filing.undelivered) == 1 => {
                    self.hand_out_late_draft(filing);
                    vec![Change::Put(filing.doc, Revision(filing.revision), 1)]
                }
                5..17 if may_delete => vec![filing.delete(&mut random), filing.edit()],
                17..27 if may_delete => vec![filing.delete(&mut random)],
                27..31 if may_delete => {
                    let last = std::mem::replace(filing, new_filing()).delete(&mut random);
                    self.filings.borrow_mut()[place] = filing.doc;
                    vec![last, filing.edit()]
                }
                _ => vec![filing.edit()],
            };
            if filing.revision != revision_before {
                filing.revised_after = self.newest.get();
            }
            self.hand_out(&changes, filing, &stalled_until, &mut random);
        }
    }

    pub(super) fn deliver_now(&self, index: Index, changes: Vec<Change>) {
        let (due, made) = (Instant::now(), self.cluster_time.get());
        self.backlogs[index][0].borrow_mut().push(Delivery {
            changes,
            due,
            made,
            stamp: None,
            _undelivered: Rc::default(),
        });
    }

    /// Repeats a filing's draft as a proxy might, with the stamp that it first had or with none. It mostly lands after the correction.
    fn hand_out_late_draft(&self, filing: &Filing) {
        // In a queue it would outlast its revision, and then test nothing.
        let is_overdue = |it: &Delivery| it.stamp.is_some() && it.due + USUAL_DELAY < Instant::now();
        for index in
            Index::ALL.into_iter().filter(|&it| !self.backlogs[it][0].borrow().iter().any(is_overdue))
        {
            self.backlogs[index][0].borrow_mut().push(Delivery {
                changes: vec![Change::Put(filing.doc, Revision(filing.revision), 0)],
                due: Instant::now() + 3 * USUAL_DELAY,
                made: self.cluster_time.get(),
                stamp: Some(filing.revised_after[index]),
                _undelivered: filing.undelivered.clone(),
            });
        }
    }

    fn hand_out(
        &self,
        changes: &[Change],
        filing: &Filing,
        stalled_until: &PerIndex<Instant>,
        random: &mut Random,
    ) {
        for index in Index::ALL {
            for copy in 0..1 + usize::from(random.percent(15)) {
                let late = copy > 0 || self.options.alone && random.percent(5);
                let delay = random.up_to(if late { LONG_DELAY } else { USUAL_DELAY });
                let due = stalled_until[index].max(Instant::now()) + delay;
                let delivery = Delivery {
                    changes: changes.into(),
                    due,
                    made: self.cluster_time.get(),
                    stamp: None,
                    _undelivered: filing.undelivered.clone(),
                };
                self.backlogs[index][random.below(WRITERS_PER_INDEX)].borrow_mut().push(delivery);
            }
        }
    }
}
