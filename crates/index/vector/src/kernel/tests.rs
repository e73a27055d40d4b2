//! Each kernel that this processor has gives the bits of the plain loop.

use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{
    tokens::{BLOCK_TOKENS, TokenQuads},
    *,
};

const PLAIN: Kernel = Kernel(Level::Portable);

fn kernels() -> Vec<Kernel> {
    match Kernel::best().0 {
        #[cfg(target_arch = "x86_64")]
        Level::Vnni => vec![Kernel(Level::Avx2), Kernel(Level::Vnni)],
        level => vec![Kernel(level)],
    }
}

/// Values up to `limit`, half of them at an extreme, where a kernel would saturate.
fn values(random: &mut StdRng, count: usize, limit: i16) -> Vec<i16> {
    (0..count)
        .map(|_| (random.random_range(-2.0..2.0_f32).clamp(-1.0, 1.0) * f32::from(limit)) as i16)
        .collect()
}

fn bytes(random: &mut StdRng, count: usize) -> Vec<u8> {
    values(random, count, 127).into_iter().map(|value| value as u8).collect()
}

fn scales(random: &mut StdRng, count: usize) -> Vec<f32> {
    (0..count).map(|_| random.random_range(0.0..3.0)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn row_dots_agree(seed: u64, steps in prop_oneof![1_usize..=8, 1_usize..=256], count in 0_usize..90) {
        let (random, width) = (&mut StdRng::seed_from_u64(seed), steps * ROW_STEP);
        let query = values(random, width, (32_000.0 / (width as f32).sqrt()) as i16);
        let plane: Vec<u8> = (0..20 * width).map(|_| random.random()).collect();
        let rows: Vec<u32> = (0..count + 3).map(|_| random.random_range(0..20)).collect();
        let dots = |kernel: Kernel| {
            let mut dots = vec![0; count];
            kernel.row_dots(&query, &plane, &rows, &mut dots);
            dots
        };
        kernels().into_iter().for_each(|kernel| assert_eq!(dots(kernel), dots(PLAIN), "{kernel:?}"));
    }

    #[test]
    fn cards_give_the_dot_products_of_their_planes_upper_bits(seed: u64) {
        let random = &mut StdRng::seed_from_u64(seed);
        let query = values(random, CARD_DIMS, 4000);
        let planes: [[u64; 8]; CARD_GROUP] = random.random();
        let lines = planes.map(|plane| CardLine { codes: card_codes(plane).map(Into::into), last: random.random::<u64>().into() });
        let expected = planes.map(|plane| {
            let bytes = plane.into_iter().flat_map(u64::to_le_bytes);
            bytes.zip(&query).map(|(byte, &value)| i32::from(byte as i8 >> 1) * i32::from(value)).sum::<i32>()
        });
        for kernel in kernels().into_iter().chain([PLAIN]) {
            assert_eq!(kernel.card_dots(&CardWeights::new(&query), lines.each_ref()), expected, "{kernel:?}");
        }
    }

    #[test]
    fn screens_agree(seed: u64, steps in prop_oneof![1_usize..=2, 1_usize..=64], count in 0_usize..300, is_of_signs: bool) {
        let random = &mut StdRng::seed_from_u64(seed);
        let values: Vec<i8> = bytes(random, (steps * SKETCH_DIMS) << usize::from(is_of_signs)).into_iter().map(|value| value as i8).collect();
        let query = SketchQuery { values: values.as_chunks().0.to_vec(), offset: random.random_range(-99..99), is_of_signs };
        let mut sketches = Vec::new();
        for factor in scales(random, 40) {
            let extreme = random.random_bool(0.2);
            sketches.extend((0..steps * 16).map(|_| if extreme { u8::MAX } else { random.random() }));
            sketches.extend(&factor.to_le_bytes()[2..]);
        }
        let rows: Vec<u32> = (0..count as u32).map(|row| (row + random.random_range(0..20) / 19) % 40).collect();
        let mut blocks = Blocks::default();
        for row in rows {
            blocks.rows.push(row);
            blocks.set_bar(random.random_range(-2000.0..2000.0));
        }
        blocks.end_list(1);
        let least = [0.0, f32::NEG_INFINITY, 300.0][random.random_range(0..3)];
        blocks.add_bits(Block { segment: 1, first: 5, count: 1, bar: random.random_range(-2000.0..2000.0) }, random.random());
        for _ in 0..count / 4 {
            let first = random.random_range(0..=24);
            blocks.add_run(1, random.random_range(-2000.0..2000.0), first..random.random_range(first + 16..=40));
        }
        let passed = |kernel: Kernel| {
            let mut passed = Vec::new();
            kernel.screen(&query, least, (&[&[], &sketches], &blocks), &mut passed);
            passed
        };
        kernels().into_iter().for_each(|kernel| assert_eq!(passed(kernel), passed(PLAIN), "{kernel:?}"));
    }

    #[test]
    fn lists_of_bits_agree(masks in prop::collection::vec(prop_oneof![0..9_u32, Just(u32::MAX), any::<u32>()], 0..9)) {
        let firsts: Vec<u32> = (5..).step_by(37).take(masks.len()).collect();
        let bits = (0..32 * masks.len()).filter(|bit| masks[bit / 32] >> (bit % 32) & 1 == 1);
        let places: Vec<u32> = bits.map(|bit| firsts[bit / 32] + bit as u32 % 32).collect();
        let tripled: Vec<u32> = (0..400).map(|place| 3 * place).collect();
        for kernel in kernels().into_iter().chain([PLAIN]) {
            for (list, times) in [(None, 1), (Some(&tripled[..]), 3)] {
                let mut rows = vec![1];
                kernel.list_bits((&firsts, &masks), list, &mut rows);
                let expected = [1].into_iter().chain(places.iter().map(|place| times * place));
                assert_eq!(rows, Vec::from_iter(expected), "{kernel:?}");
            }
        }
    }

    #[test]
    fn cell_scores_agree(seed: u64, steps in 1_usize..=256, blocks in 1_usize..4) {
        let (random, width) = (&mut StdRng::seed_from_u64(seed), steps * ROW_STEP);
        let rows: [Vec<u8>; 3] = std::array::from_fn(|_| bytes(random, width));
        let (cells, scales) = (bytes(random, blocks * BLOCK_CELLS * width), scales(random, blocks * BLOCK_CELLS));
        let cells: Vec<CellQuads> = crate::entries(&cells).iter().copied().map(CellQuads).collect();
        let scores = |kernel: Kernel| {
            let mut out = vec![0.0; 3 * scales.len()];
            kernel.cell_scores(&RowBatch::new(rows.each_ref().map(Vec::as_slice)), &cells, &scales, &mut out);
            out.into_iter().map(f32::to_bits).collect::<Vec<_>>()
        };
        kernels().into_iter().for_each(|kernel| assert_eq!(scores(kernel), scores(PLAIN), "{kernel:?}"));
        // Each block comes many times, and the first must win.
        let (cells, scales) = (cells.repeat(7), scales.repeat(7));
        let bests = |kernel: Kernel| kernel.lane_bests(&RowBatch::new(rows.each_ref().map(Vec::as_slice)), &cells, &scales);
        assert!(bests(PLAIN).iter().flat_map(|best| best.blocks).all(|block| (block as usize) < blocks));
        kernels().into_iter().for_each(|kernel| assert_eq!(bests(kernel), bests(PLAIN), "{kernel:?}"));
    }

    #[test]
    fn best_dots_agree(seed: u64, quads in 1_usize..100, count in 1_usize..20) {
        let (random, limit) = (&mut StdRng::seed_from_u64(seed), (15_500.0 / (quads as f32).sqrt()) as i16);
        let (query, tokens) = (values(random, quads * 4 * BLOCK_TOKENS, limit), values(random, quads * 4 * count, limit));
        let scales = scales(random, count);
        let query = Vec::from_iter(query.as_chunks().0.as_chunks().0.iter().copied().map(TokenQuads));
        let best = |kernel: Kernel| {
            kernel.best_dots(&query, tokens.as_chunks().0, &scales, &[0; 999]).map(f32::to_bits)
        };
        kernels().into_iter().for_each(|kernel| assert_eq!(best(kernel), best(PLAIN), "{kernel:?}"));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn columns_give_the_dot_products_of_their_rows(seed: u64, steps in 1_usize..=32, count in 1_usize..=256, is_of_signs: bool) {
        let random = &mut StdRng::seed_from_u64(seed);
        let weights = values(random, (steps * SKETCH_DIMS) << usize::from(is_of_signs), ColumnQuery::LARGEST_WEIGHT.into());
        let weights = Vec::from_iter(weights.into_iter().map(|weight| if random.random_bool(0.4) { 0 } else { weight as i8 }));
        let query = SketchQuery { values: weights.as_chunks().0.to_vec(), offset: 0, is_of_signs };
        let width = query.sketch_bytes();
        let mut sketches = Vec::from_iter((0..count * width).map(|_| random.random::<u8>()));
        sketches.chunks_mut(width).for_each(|sketch| sketch[width - 2..].copy_from_slice(&1_f32.to_le_bytes()[2..]));
        let mut blocks = Blocks::default();
        (0..count as u32).for_each(|row| blocks.add_entries(0, 0.0, row..row + 1));
        let mut dots = Vec::new();
        PLAIN.screen(&query, f32::NEG_INFINITY, (&[&sketches], &blocks), &mut dots);

        let mut columns = vec![0; 4 * (width - 2) * column_bytes(count)];
        write_columns(sketches.chunks(width), &mut columns);
        let query = ColumnQuery::new(&query);
        let gains = |row: usize| (dots[row].lead as i32 - query.base) as u32;
        let limits = std::array::from_fn(|_| gains(random.random_range(0..count)) as u16);
        let reaching = (0..count).filter(|&row| gains(row) >= limits[row / GROUP_ENTRIES].into());
        let expected = Vec::from_iter(reaching.map(|row| Weighed { part: 3, entry: 512 + row as u32, gains: gains(row) }));
        for kernel in kernels().into_iter().chain([PLAIN]) {
            let mut weighed = Vec::new();
            kernel.weigh_columns(&query, &[ColumnBlock { columns: &columns, part: 3, first: 512, count: count as u32, limits }], &mut weighed);
            assert_eq!(weighed, expected, "{kernel:?}");
        }
    }

    #[test]
    fn blocks_of_any_sizes_are_weighed_alike(seed: u64, counts in prop::collection::vec(1_u32..=256, 0..12), fields in 0..=SKETCH_DIMS) {
        let random = &mut StdRng::seed_from_u64(seed);
        let weights = values(random, SKETCH_DIMS, ColumnQuery::LARGEST_WEIGHT.into());
        let weights = std::array::from_fn(|dim| if dim < fields { weights[dim] as i8 } else { 0 });
        let query = ColumnQuery::new(&SketchQuery { values: vec![weights], offset: 0, is_of_signs: false });
        let columns = Vec::from_iter(counts.iter().map(|&count| bytes(random, SKETCH_DIMS * column_bytes(count as usize))));
        let blocks = Vec::from_iter((0..).zip(counts).zip(&columns).map(|((part, count), columns)| {
            let limits = std::array::from_fn(|_| random.random_range(0..=30 * fields as u16));
            ColumnBlock { columns, part, first: part % 2 * 256, count, limits }
        }));
        let weighed = |kernel: Kernel| {
            let mut weighed = Vec::new();
            kernel.weigh_columns(&query, &blocks, &mut weighed);
            weighed
        };
        kernels().into_iter().for_each(|kernel| assert_eq!(weighed(kernel), weighed(PLAIN), "{kernel:?}"));
    }

    #[test]
    fn sets_of_bytes_agree(members: Vec<u8>, bytes: [u8; 32]) {
        let mut set = ByteSet::default();
        members.iter().for_each(|&member| set.insert(member));
        let expected = bytes.iter().rfold(0, |bits, byte| bits << 1 | u32::from(members.contains(byte)));
        for kernel in kernels().into_iter().chain([PLAIN]) {
            assert_eq!(kernel.members(&set, &bytes), expected, "{kernel:?}");
        }
    }
}
