//! The **table of cells**: every cell's entries in one place, whatever segments their rows are in.
//!
//! It is a cache of the segments' sketches, and changes no answer. An entry names its row by document and birth, so merges never
//! touch it. It also has two **tags**, which the store derives from two fields of the document, so that a filter picks entries
//! directly.
//!
//! | Part of a cell | Holds | Is read |
//! | --- | --- | --- |
//! | [Sorted](sorted) | The entries of its last rewriting: in columns, and once in the order of each tag | By columns, or under a filter by ranges |
//! | [Tail](tail) | Those added since | Whole, or under a filter by testing tags |
//! | Retired | Those that a rewriting left out, in a batch for each | Like the tail, by searches at commits from before then |
//!
//! A [`TableWriter`] changes the table in numbered **steps**, and a clone of the table is unaffected by later ones.

mod parts;
mod pool;
mod reader;
mod records;
mod sorted;
mod tail;
mod writer;

use std::sync::Arc;

pub use parts::RowLocator;
use pool::{Pool, Pooled};
pub(super) use reader::{Group, TableReader};
pub use reader::{TableView, TagFilter};
use records::{Packing, Records};
use sorted::Sorted;
use tail::Tail;
pub use writer::TableWriter;

use crate::Generation;

/// A rewriting copies the page of its cell.
const PAGE_CELLS: usize = 16;

pub type Tags = [u8; 2];
/// Every filter passes this tag.
pub const ANY_TAG: u8 = u8::MAX;

/// The store's name for a row, which no merge changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RowId {
    pub document: u32,
    /// Under [`Self::BIRTHS`].
    pub born: u64,
}

impl RowId {
    pub const BIRTHS: u64 = 1 << 48;
}

#[inline(always)]
fn factor(bits: u16) -> f32 {
    f32::from_bits(u32::from(bits) << 16)
}

/// An entry, on its way from one place to another.
#[derive(Clone, Copy)]
struct Entry<'a> {
    sketch: &'a [u8],
    id: RowId,
    tags: Tags,
}

impl Entry<'_> {
    /// Factors are not negative, so these bits sort as they do.
    #[inline(always)]
    fn factor_bits(&self) -> u16 {
        u16::from_le_bytes(*self.sketch.last_chunk().expect("a sketch ends with its factor"))
    }
}

/// Entries that one step left out of a cell.
#[derive(Clone)]
struct Retired {
    step: u64,
    entries: Tail,
    count: u32,
}

#[derive(Clone, Default)]
#[repr(align(64))]
struct Cell {
    sorted: Sorted,
    tail: Tail,
    /// Oldest first.
    retired: Option<Arc<Vec<Retired>>>,
    /// The step of the last of those, or 0.
    retired_at: u64,
}

type Page = Arc<[Cell; PAGE_CELLS]>;

/// The cells of one generation. The strays are a cell of generation 0.
#[derive(Clone, Default)]
struct Shelf {
    generation: Generation,
    pages: Vec<Page>,
    /// By cell. A tail grows in place, and each clone of the table reads only what it had then.
    tail_lengths: Vec<u32>,
}

impl Shelf {
    #[inline(always)]
    fn cell(&self, cell: u16) -> Option<&Cell> {
        Some(&self.pages.get(usize::from(cell) / PAGE_CELLS)?[usize::from(cell) % PAGE_CELLS])
    }
}

#[derive(Clone, Default)]
pub struct CellTable {
    /// The bytes of a sketch, or of a wide row's signs.
    width: usize,
    shelves: Vec<Shelf>,
}

impl CellTable {
    fn shelf(&self, generation: Generation) -> Option<&Shelf> {
        self.shelves.iter().find(|shelf| shelf.generation == generation)
    }

    /// About the memory that a table takes for each row of so many dimensions.
    pub fn bytes_a_row(dims: usize) -> usize {
        7 * (super::sketch::screened_bytes(dims) + Packing::WIDEST.id_bytes())
    }
}
