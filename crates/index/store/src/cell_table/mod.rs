//! Keeps a [`CellTable`] of the dense rows, and says which searches it can serve.
//!
//! An entry pairs a dense row with the tags of its document's keyword row. The two indexes get an edit at different times, and
//! a view may have the old row of one with the new row of the other. So each step of the table pairs the rows that are new in
//! one index with all that the other has held since a commit a little way back, its **low**. Lows only rise. A view is therefore
//! covered if it is within the lows of the first step that reached it: of any two rows that it holds, the later to be taken in was
//! paired with the other. Any other filtered search reads the segments, as does one at a commit from before the table or the floor.
//!
//! Tags only narrow what is scored. Each candidate is tested against its keyword row, so an entry too many does no harm.

mod feed;
mod upkeep;

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use arc_swap::ArcSwapOption;
use feed::Feed;
use parking_lot::Mutex;
use tidemark_core::{Commit, Filter};
use tidemark_fields::{Matcher, SEVERAL, Sought, Tagging};
use tidemark_vector::{ANY_TAG, CellTable, RowLocator, TableView, TagFilter};

use crate::view::Reader;

const _: () = assert!(SEVERAL == ANY_TAG);

/// The table serves a filter unless its tags pass this many times as many rows as it does.
const MOST_IN_VAIN: f32 = 4.0;

/// A commit of the keyword index, and one of the dense.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Pair {
    keyword: Commit,
    dense: Commit,
}

impl Pair {
    fn reaches(self, other: Self) -> bool {
        self.keyword >= other.keyword && self.dense >= other.dense
    }
}

#[derive(Clone, Copy)]
struct Step {
    number: u64,
    through: Pair,
    lows: Pair,
}

/// For each tagged field, how many documents have each tag.
type TagCounts = [[u32; 256]; 2];

/// The table after one step.
pub struct Published {
    table: CellTable,
    taggings: Arc<[Tagging]>,
    counts: TagCounts,
    /// Back to the last one that both floors have reached.
    steps: VecDeque<Step>,
}

pub struct Tabler {
    published: ArcSwapOption<Published>,
    feed: Mutex<Option<Feed>>,
    /// Held through a build, so that a second caller does not repeat it.
    building: Mutex<()>,
    /// Some search could have used a table since upkeep last asked.
    is_wanted: AtomicBool,
    served: AtomicU64,
}

impl Tabler {
    /// A store that opens with rows is about to take its share of the searches, so it should not wait for one.
    pub fn new(has_rows: bool) -> Self {
        Self {
            published: ArcSwapOption::empty(),
            feed: Mutex::new(None),
            building: Mutex::new(()),
            is_wanted: has_rows.into(),
            served: AtomicU64::new(0),
        }
    }

    pub fn newest(&self) -> Option<Arc<Published>> {
        if !self.is_wanted.load(Relaxed) {
            self.is_wanted.store(true, Relaxed);
        }
        self.published.load_full()
    }

    pub fn has_table(&self) -> bool {
        self.published.load().is_some()
    }

    pub fn count_served(&self) {
        self.served.fetch_add(1, Relaxed);
    }
}

impl Published {
    /// Nothing, if the search is to read the segments. If it has conditions, it gives the share of the rows that pass them,
    /// and its filter's matchers.
    pub fn view<'a>(
        &'a self,
        reader: &Reader<'_>,
        filter: &Filter,
        conditions: Option<(f32, &[Matcher<'_>])>,
        locator: &'a dyn RowLocator,
        stop: &dyn Fn() -> bool,
    ) -> Option<TableView<'a>> {
        let step = self.step_for(reader, conditions.is_some())?;
        let filter = match conditions {
            Some(conditions) => Some(self.tag_filter(reader, filter, conditions, stop)?),
            None => None,
        };
        Some(TableView { table: &self.table, step, filter, locator })
    }

    /// The step that a search at this view reads the table as of, if the table covers it.
    fn step_for(&self, reader: &Reader<'_>, has_conditions: bool) -> Option<u64> {
        let mut view = Pair { keyword: reader.view.at.keyword, dense: reader.view.at.dense };
        // Below a floor, an erasure may have changed the rows that a hold keeps.
        if view.dense < reader.dense.snapshot.retention.floor {
            return None;
        }
        let first_to_reach =
            |view| self.steps.get(self.steps.partition_point(|step| !step.through.reaches(view)));
        if has_conditions {
            let is_recent = view.keyword >= reader.keyword.snapshot.retention.floor;
            first_to_reach(view).filter(|step| is_recent && view.reaches(step.lows))?;
        } else {
            // Any one entry of a row will do.
            first_to_reach(Pair { keyword: Commit::ZERO, ..view })?;
            view.keyword = Commit::NEVER;
        }
        let reached = self.steps.partition_point(|step| view.reaches(step.through));
        Some(self.steps[reached.checked_sub(1)?].number)
    }

    /// Nothing, if the tags would pass far more than this share of the rows.
    fn tag_filter(
        &self,
        reader: &Reader<'_>,
        filter: &Filter,
        (share, matchers): (f32, &[Matcher<'_>]),
        stop: &dyn Fn() -> bool,
    ) -> Option<TagFilter> {
        let sought = Sought::new(filter, stop);
        let segments = || reader.keyword.snapshot.segments.iter().map(|segment| &segment.format.fields);
        let values = [0, 1].map(|tag| self.taggings.get(tag)?.passing(&sought, segments().zip(matchers)));
        let shares = [0, 1].map(|tag| {
            let counts = &self.counts[tag];
            values[tag].as_ref().map_or(1.0, |values| {
                let passing: u32 =
                    values.iter().chain(&[ANY_TAG]).map(|&value| counts[usize::from(value)]).sum();
                passing as f32 / counts.iter().sum::<u32>().max(1) as f32
            })
        });
        let leading = usize::from(shares[1] < shares[0]);
        (shares[0] * shares[1] <= MOST_IN_VAIN * share).then(|| TagFilter::new(values, leading))
    }
}
