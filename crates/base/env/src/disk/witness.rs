//! Proof that parts of a file have never left memory.
//!
//! A witness is a second mapping of the file, through which nothing is read. Before the kernel evicts a page, it takes
//! it out of every mapping, and reading the page again puts it back only in the reader's. So a page that is still in the
//! witness is the very page that was put there. Asking needs Linux 6.7. See journal/a-trickle-of-page-ins.md.

use std::{fs, io, ops::Range};

/// The kernel maps a page's neighbours along with it, but never across a multiple of this.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Its calls take whole huge pages of the file, of which the last may be short.
pub struct Witness(memmap2::Mmap);

impl Witness {
    /// Nothing, where the system cannot tell what a mapping holds.
    pub(super) fn of(file: &fs::File) -> Option<Self> {
        // SAFETY: its bytes are never read.
        let mapping = unsafe { memmap2::Mmap::map(file) }.ok()?;
        mapping.advise(memmap2::Advice::Random).ok()?;
        let is_aligned =
            mapping.len() <= HUGE_PAGE_BYTES || mapping.as_ptr().addr().is_multiple_of(HUGE_PAGE_BYTES);
        let (witness, mut absent) = (Self(mapping), 0);
        witness.for_each_absent(witness.whole(), |part| absent += part.len()).ok()?;
        (is_aligned && rustix::param::page_size() == 4096 && absent >= witness.0.len()).then_some(witness)
    }

    pub fn whole(&self) -> Range<usize> {
        0..self.0.len()
    }

    /// Puts the pages that now cache `part` in the witness. Any that is missing is paged in.
    pub fn admit(&self, part: Range<usize>) -> io::Result<()> {
        system::populate(&self.0, part)
    }

    /// Takes pages out of the witness, and leaves them cached.
    pub fn dismiss(&self, part: Range<usize>) {
        // SAFETY: the mapping is of a file, and nobody reads it.
        let _ = unsafe {
            self.0.unchecked_advise_range(memmap2::UncheckedAdvice::DontNeed, part.start, part.len())
        };
    }

    /// Visits the stretches of `part` that were never admitted, or have left since.
    pub fn for_each_absent(&self, part: Range<usize>, visit: impl FnMut(Range<usize>)) -> io::Result<()> {
        system::for_each_lacking(&self.0, part, Quality::Present, visit)
    }

    /// Whether all of `part` is in huge pages. Asking about one takes little longer than about a small page.
    pub fn is_huge(&self, part: Range<usize>) -> bool {
        let mut is_huge = true;
        system::for_each_lacking(&self.0, part, Quality::Huge, |_| is_huge = false).is_ok() && is_huge
    }
}

/// The kernel's `PAGE_IS_PRESENT` and `PAGE_IS_HUGE`.
#[derive(Clone, Copy)]
enum Quality {
    Present = 1 << 3,
    Huge = 1 << 6,
}

#[cfg(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64")))]
mod system {
    use std::{os::fd::AsRawFd, sync::LazyLock};

    use super::*;

    const PAGEMAP_SCAN: u32 = 0xC060_6610;

    static PAGE_MAP: LazyLock<Option<fs::File>> = LazyLock::new(|| fs::File::open("/proc/self/pagemap").ok());

    /// The kernel's `pm_scan_arg`.
    #[derive(Default)]
    #[repr(C)]
    struct Scan {
        size: u64,
        flags: u64,
        start: u64,
        end: u64,
        walk_end: u64,
        regions: u64,
        most_regions: u64,
        most_pages: u64,
        inverted: u64,
        all_of: u64,
        any_of: u64,
        reported: u64,
    }

    pub fn populate(mapping: &memmap2::Mmap, part: Range<usize>) -> io::Result<()> {
        mapping.advise_range(memmap2::Advice::PopulateRead, part.start, part.len())
    }

    pub fn for_each_lacking(
        mapping: &memmap2::Mmap,
        part: Range<usize>,
        quality: Quality,
        mut visit: impl FnMut(Range<usize>),
    ) -> io::Result<()> {
        let page_map = PAGE_MAP.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let base = mapping.as_ptr().addr();
        // Each is a start, an end and its qualities.
        let mut regions = [[0u64; 3]; 128];
        let mut scan = Scan {
            size: size_of::<Scan>() as u64,
            start: (base + part.start) as u64,
            end: (base + part.end) as u64,
            regions: regions.as_mut_ptr().expose_provenance() as u64,
            most_regions: regions.len() as u64,
            inverted: quality as u64,
            all_of: quality as u64,
            ..Scan::default()
        };
        while scan.start < scan.end {
            // SAFETY: the call writes only to `scan` and to `regions`, whose length it is told.
            let found = unsafe { libc::ioctl(page_map.as_raw_fd(), PAGEMAP_SCAN as _, &mut scan) };
            let found = usize::try_from(found).map_err(|_| io::Error::last_os_error())?;
            regions[..found]
                .iter()
                .for_each(|&[start, end, _]| visit(start as usize - base..end as usize - base));
            scan.start = scan.walk_end;
        }
        Ok(())
    }
}

#[cfg(not(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64"))))]
mod system {
    use super::*;

    pub fn populate(_: &memmap2::Mmap, _: Range<usize>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn for_each_lacking(
        _: &memmap2::Mmap,
        _: Range<usize>,
        _: Quality,
        _: impl FnMut(Range<usize>),
    ) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
