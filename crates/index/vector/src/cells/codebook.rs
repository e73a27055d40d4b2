//! A trained set of cells, and its bytes.

use std::{collections::BTreeMap, fmt, sync::Arc};

use bytes::Bytes;
use tidemark_core::{Formats, Level, limits::MAX_DIMS};
use tidemark_segment::{Damaged, SectionWriter, Sections};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{F32, U32},
};

use super::{Centroids, Generation, Probes, Ruler};
use crate::{
    Vectors,
    dense::{Place, row_width},
    entries,
    kernel::{BLOCK_CELLS, Kernel},
    quantize::{length, narrowed},
};

const HEADER: &str = "c.header";
const CENTROIDS: &str = "c.cells";
/// For each cell, how far its rows typically reach along its centroid.
const LENGTHS: &str = "c.length";
/// From version 3 on.
const RULES: &str = "c.rules";
/// Without it, no row has a second cell.
const SECOND_BELOW: &str = "c.second";
/// From version 4 on.
const MOST_STRETCH: &str = "c.long";
/// From version 7 on.
const SCATTER: &str = "c.spread";
/// A cell has a 16-bit number.
pub(crate) const MOST_CELLS: usize = u16::MAX as usize / BLOCK_CELLS * BLOCK_CELLS;
/// A gateway sends at most this many cells with a query. A shard that needs more ranks the cells itself.
const HINT_CELLS: usize = 256;
/// A query whose best cell is below this level has found no tight cluster. It will go further, and gets a wider hint.
const TIGHT_LEVEL: u8 = 136;
const WIDE_HINT_CELLS: usize = 1024;

/// The oldest version that a cluster which runs this program may be using. Under an earlier one every search is exact, but rows are still filed as they were then,
/// since replicas that replay an old log must agree on the cells that a move begins from.
const CURRENT_VERSION: u32 = Level::OLDEST.formats().codebook as u32;
/// From this version on, rows have sketches,
const SKETCHED_VERSION: u32 = 2;
/// and from this one, the codebook has [`Rules`].
const RULED_VERSION: u32 = 3;

pub type Codebooks = BTreeMap<Generation, Arc<Codebook>>;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    version: U32,
    generation: U32,
    dims: U32,
    fit: F32,
}

/// The numbers of a codebook of version 3 or later.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Rules {
    /// See [`super::stopping`].
    pub tolerance: f32,
    /// A row that is put or moved is a stray if its cosine with the nearest centroid is below this.
    pub least_fit: f32,
    /// It gets a second cell too if that cosine is below this.
    pub second_below: f32,
    /// A row that is over this many times as long as its cell's centre is a stray however well it fits, and never settles.
    /// Version 3 has no such limit.
    pub most_stretch: Option<f32>,
    /// The standard deviation of a row's score from its centre's, for a query whose [own part](Codebook::own_length) has
    /// unit length. Only from version 7 on.
    pub scatter: Option<f32>,
    pub version: u32,
    /// The rest were added.
    pub trained_cells: usize,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredRules {
    tolerance: F32,
    least_fit: F32,
    trained_cells: U32,
}

impl Rules {
    fn read(sections: &Sections, version: u32) -> Result<Self, Damaged> {
        let stored =
            StoredRules::read_from_bytes(&sections.get(RULES)?).map_err(|_| Damaged::Malformed(RULES))?;
        let optional = |name| {
            let read = |bytes: Bytes| F32::read_from_bytes(&bytes).map_err(|_| Damaged::Malformed(name));
            sections.get(name).ok().map(|bytes| read(bytes).map(F32::get)).transpose()
        };

        Ok(Self {
            second_below: optional(SECOND_BELOW)?.unwrap_or(f32::NEG_INFINITY),
            most_stretch: optional(MOST_STRETCH)?,
            scatter: optional(SCATTER)?,
            version,
            tolerance: stored.tolerance.get(),
            least_fit: stored.least_fit.get(),
            trained_cells: stored.trained_cells.get() as usize,
        })
    }
}

/// The centroids of one generation's cells. It never changes.
pub struct Codebook {
    header: Header,
    rules: Option<Rules>,
    centroids: Centroids,
    lengths: Vec<f32>,
    /// Turns a dot product with a centroid into the score of a typical row of its cell, in units of `longest`.
    probe_scales: Vec<f32>,
    longest: f32,
    /// The direction of the centroids' mean.
    common: Vec<f64>,
    fingerprint: u64,
    bytes: Bytes,
}

impl Codebook {
    /// A codebook of the version that its rules call for. Nothing, unless it has whole blocks of well-formed cells.
    pub(crate) fn new(
        generation: Generation,
        dims: usize,
        (centroids, lengths): (&[u8], &[f32]),
        fit: f32,
        rules: Rules,
    ) -> Option<Self> {
        let header = Header {
            version: rules.version.into(),
            generation: generation.0.into(),
            dims: (dims as u32).into(),
            fit: fit.into(),
        };
        let (second_below, most_stretch) = (F32::new(rules.second_below), rules.most_stretch.map(F32::new));
        let scatter = rules.scatter.map(F32::new);
        let rules = StoredRules {
            tolerance: rules.tolerance.into(),
            least_fit: rules.least_fit.into(),
            trained_cells: (rules.trained_cells as u32).into(),
        };
        let lengths: Vec<F32> = lengths.iter().map(|&length| length.into()).collect();
        let mut bytes = Vec::new();
        let mut out = SectionWriter::new(&mut bytes);
        [
            (HEADER, header.as_bytes()),
            (RULES, rules.as_bytes()),
            (SECOND_BELOW, second_below.as_bytes()),
            (CENTROIDS, centroids),
            (LENGTHS, lengths.as_bytes()),
        ]
        .into_iter()
        .chain(most_stretch.as_ref().map(|most| (MOST_STRETCH, most.as_bytes())))
        .chain(scatter.as_ref().map(|scatter| (SCATTER, scatter.as_bytes())))
        .try_for_each(|(name, section)| out.section(name, section))
        .and_then(|()| out.finish())
        .expect("writing to memory cannot fail");
        Self::open(bytes.into()).ok()
    }

    /// The next amendment, if this tolerance would change anything.
    pub(crate) fn tolerating(&self, tolerance: f32) -> Option<Self> {
        let rules = self.rules.filter(|rules| rules.tolerance != tolerance)?;
        let cells = (self.centroids.rows(), &self.lengths[..]);
        Self::new(self.generation().amended()?, self.dims(), cells, self.fit(), Rules { tolerance, ..rules })
    }

    /// The next amendment, if it can have these cells too.
    pub(crate) fn with_cells(&self, centroids: &[u8], lengths: &[f32]) -> Option<Self> {
        let (centroids, lengths) =
            ([self.centroids.rows(), centroids].concat(), [&self.lengths, lengths].concat());
        Self::new(self.generation().amended()?, self.dims(), (&centroids, &lengths), self.fit(), self.rules?)
    }

    pub fn open(bytes: Bytes) -> Result<Self, Damaged> {
        let sections = Sections::open(bytes.clone())?;
        let (header, _) =
            Header::read_from_prefix(&sections.get(HEADER)?).map_err(|_| Damaged::Malformed(HEADER))?;
        if header.version.get() > Formats::READABLE.codebook.into() {
            return Err(Damaged::Newer(header.version.get()));
        }
        let (rows, dims) = (sections.get(CENTROIDS)?, header.dims.get() as usize);
        let lengths: Vec<f32> =
            entries::<F32>(&sections.get(LENGTHS)?).iter().map(|length| length.get()).collect();
        let well_formed = (1..=MAX_DIMS).contains(&dims)
            && (1..=MOST_CELLS).contains(&lengths.len())
            && lengths.len().is_multiple_of(BLOCK_CELLS)
            && lengths.iter().all(|length| length.is_finite())
            && rows.len() == lengths.len() * row_width(dims)
            && !rows.contains(&(i8::MIN as u8));
        if !well_formed {
            return Err(Damaged::Malformed(CENTROIDS));
        }
        let has_rules = header.version.get() >= RULED_VERSION;
        let rules = has_rules.then(|| Rules::read(&sections, header.version.get())).transpose()?;
        let centroids = Centroids::new(&rows, row_width(dims));
        let longest = lengths.iter().fold(f32::MIN_POSITIVE, |longest, length| longest.max(length.abs()));
        let probe_scales = lengths
            .iter()
            .zip(centroids.unit_scales())
            .map(|(length, unit)| length / longest * unit)
            .collect();
        let fingerprint = xxhash_rust::xxh3::xxh3_64(&bytes);
        let common = centroids.common_direction();
        Ok(Self { header, rules, centroids, lengths, probe_scales, longest, common, fingerprint, bytes })
    }

    /// Tells apart the codebooks that partitions may have under one generation after a forced recovery.
    pub(crate) fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn generation(&self) -> Generation {
        Generation(self.header.generation.get())
    }

    /// Whether searches go by its cells.
    pub fn is_current(&self) -> bool {
        self.header.version.get() >= CURRENT_VERSION
    }

    /// Whether it has the version that the trainer makes, which is that of the cluster's level.
    pub(crate) fn is_up_to_date(&self) -> bool {
        self.header.version.get() >= Formats::in_force().codebook.into()
    }

    pub fn dims(&self) -> usize {
        self.header.dims.get() as usize
    }

    pub fn cells(&self) -> usize {
        self.centroids.cells()
    }

    /// The cells nearest a query, for a gateway to send along with it.
    pub fn probes(&self, query: &Vectors) -> Probes {
        let (ruler, levels) = self.levels(query);
        let none = Probes::none(self.fingerprint, ruler, &levels);
        let most = if none.top < TIGHT_LEVEL { WIDE_HINT_CELLS } else { HINT_CELLS };
        none.listing(&levels, most)
    }

    /// The mean cosine between a row and its centroid, among rows that training had not seen.
    pub(crate) fn fit(&self) -> f32 {
        self.header.fit.get()
    }

    pub(crate) fn rules(&self) -> Option<Rules> {
        self.rules
    }

    pub(crate) fn centroids(&self) -> &Centroids {
        &self.centroids
    }

    /// Where these coarse planes belong, unless they are strays: each one's place, and its second place or the default.
    pub(crate) fn places(&self, rows: &[&[u8]]) -> impl Iterator<Item = [Place; 2]> + use<> {
        let second_below = self.rules.map_or(f32::NEG_INFINITY, |rules| rules.second_below);
        let generation = self.generation();
        self.centroids.nearest_two(rows, second_below).into_iter().map(move |(first, second)| {
            [
                Place::new(generation, first),
                second.map_or_else(Place::default, |cell| Place::second(generation, cell)),
            ]
        })
    }

    /// Whether a row of this length, in its coarse plane, could score far more than the level of this cell supposes.
    pub(crate) fn is_too_long(&self, length: f32, cell: u16) -> bool {
        let most_stretch = self.rules.and_then(|rules| rules.most_stretch);
        most_stretch.is_some_and(|most| length > most * self.lengths[usize::from(cell)])
    }

    pub(crate) fn has_sketches(&self) -> bool {
        self.header.version.get() >= SKETCHED_VERSION
    }

    /// The point whose score gives a cell its level: an int8 centroid, and its scale.
    pub(crate) fn centre(&self, cell: u16) -> (&[u8], f32) {
        (self.centroids.row(cell), self.probe_scales[usize::from(cell)] * self.longest)
    }

    /// The most by which rounding this query for [`Self::levels`] changes a centre's score.
    pub(crate) fn level_error(&self, query: &Vectors) -> f64 {
        let (wide, wide_scale) = self.floats(query);
        let (narrow, scale) = narrowed(&wide);
        let errors: Vec<f32> =
            narrow.zip(&wide).map(|(narrow, wide)| f32::from(narrow) * scale - wide).collect();
        length(&errors) * f64::from(wide_scale) * f64::from(self.longest)
    }

    /// The length of a vector less what all rows have in common, which tells none from another.
    pub(crate) fn own_length(&self, vector: &[f32]) -> f64 {
        let along: f64 =
            vector.iter().zip(&self.common).map(|(&value, common)| f64::from(value) * common).sum();
        let whole = length(vector);
        (whole * whole - along * along).max(0.0).sqrt()
    }

    /// The standard deviation of a row's score from its centre's.
    pub(crate) fn scatter(&self, query: &Vectors) -> Option<f32> {
        let scatter = self.rules?.scatter?;
        let (wide, scale) = self.floats(query);
        Some((f64::from(scatter) * self.own_length(&wide) * f64::from(scale)) as f32)
    }

    fn floats(&self, query: &Vectors) -> (Vec<f32>, f32) {
        let (wide, scale) = query.first(row_width(self.dims()));
        (wide.into_iter().map(f32::from).collect(), scale)
    }

    /// The query's ruler, and each cell's level on it.
    pub(crate) fn levels(&self, query: &Vectors) -> (Ruler, Vec<u8>) {
        let (wide, wide_scale) = self.floats(query);
        let (narrow, narrow_scale) = narrowed(&wide);
        let scores = self.centroids.scores(&narrow.collect::<Vec<_>>(), &self.probe_scales);
        let unit = f64::from(wide_scale) * f64::from(narrow_scale) * f64::from(self.longest);
        Kernel::best().run(
            #[inline(always)]
            || Ruler::measure(&scores, unit),
        )
    }
}

impl fmt::Debug for Codebook {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "codebook {} of {} cells", self.generation(), self.cells())
    }
}
