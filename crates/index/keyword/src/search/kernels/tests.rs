//! Goes through sparse lists with each set of instructions, in pieces of every shape.

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_segment::{Paged, SectionWriter};

use super::*;
use crate::{
    postings::{NewList, PADDING, Postings, Rows},
    search::cursor::{Cursor, Room, Sparse},
    segment::Lengths,
};

const ROWS: u32 = 1 << 20;

/// Takes a list's postings in random pieces, and compares them with the `rows` and `tfs` that it was written from.
fn check_pieces(kernels: impl Kernels, list: &Sparse<'_>, NewList { rows, tfs }: NewList<'_>) {
    let random = &mut StdRng::seed_from_u64(rows.len() as u64);
    let (mut cursor, table, mut first) = (Cursor::default(), array::from_fn(|tf| 3 * tf as u8), 0);
    let (mut offsets, mut own_tfs, mut bounds) = (vec![0; 1 << 15], vec![0; 1 << 15], vec![0; 1 << 15]);
    cursor.begin(kernels, list, 0);
    while first < ROWS {
        let has_gaps = random.random_bool(0.5);
        let more = |slot| 1 << if has_gaps { random.random_range(0..63) } else { slot };
        let quads = (1..=first / QUAD_ROWS % 16).map(more).fold(1_u64, |quads, own| quads | own);
        let end = first + (u64::BITS - quads.leading_zeros()) * QUAD_ROWS;
        let (places, slots) = (kernels.places(quads), kernels.ranks(quads));
        assert_eq!((places, slots), (Portable.places(quads), Portable.ranks(quads)));

        let room = Room { offsets: &mut offsets, tfs: &mut own_tfs, bounds: &mut bounds, table };
        let count = cursor.take(kernels, list, first..end, has_gaps.then_some(&slots), room);
        let row_of = |offset: u32| {
            first + u32::from(places[(offset / QUAD_ROWS) as usize]) * QUAD_ROWS + offset % QUAD_ROWS
        };
        let taken = (0..count).map(|at| (row_of(offsets[at].into()), own_tfs[at], bounds[at]));
        let is_own = |row| (first..end).contains(&row) && quads >> ((row - first) / QUAD_ROWS) & 1 == 1;
        let expected = rows.iter().zip(tfs).filter(|&(&row, _)| is_own(row));
        let expected = expected.map(|(&row, &tf)| (row, tf as u8, table[tf.min(15) as usize]));
        assert_eq!(Vec::from_iter(taken), Vec::from_iter(expected), "{quads:b} from {first}");

        first = end;
        if random.random_bool(0.3) {
            first += random.random_range(1..30) * QUAD_ROWS;
            cursor.seek(kernels, list, first);
        }
    }
}

#[test]
fn a_cursor_gives_each_piece_its_postings_though_the_list_ends_its_buffer() {
    let lengths =
        Lengths::write(&vec![100; ROWS as usize], &mut SectionWriter::new(&mut Vec::new())).unwrap();
    let random = &mut StdRng::seed_from_u64(1);
    let mut lists = Vec::from([1, 128, 300, 20_000].map(|count| {
        let mut rows = rand::seq::index::sample(random, ROWS as usize, count).into_vec();
        rows.sort_unstable();
        Vec::from_iter(rows.into_iter().map(|row| row as u32))
    }));
    // These have the smallest blocks that reach past the first piece, so their tfs come nearest to the buffer's end.
    lists.extend(
        [(8, 129), (4, 257), (1, 1153), (1, 9000)]
            .map(|(gap, count)| Vec::from_iter((1..=count).map(|step| gap * step))),
    );
    for rows in lists {
        let tfs = Vec::from_iter(rows.iter().map(|_| random.random_range(1..30)));
        let (written, mut record) = (NewList { rows: &rows, tfs: &tfs }, Vec::new());
        written.write(&lengths, 0, &mut record);
        record.extend(PADDING);
        let postings = Postings::read(&record, Paged::empty(), &lengths);
        let Rows::Sparse(blocks) = postings.rows else { panic!("it has a bitmap") };
        let list = Sparse { list: 0, blocks, tfs: postings.small_tfs };
        for instructions in Instructions::available() {
            match instructions.0 {
                Level::Portable => check_pieces(Portable, &list, written),
                #[cfg(target_arch = "x86_64")]
                Level::Avx2 => check_pieces(avx2::Avx2, &list, written),
                #[cfg(target_arch = "x86_64")]
                Level::Avx512 => check_pieces(avx512::Avx512, &list, written),
            }
        }
    }
}
