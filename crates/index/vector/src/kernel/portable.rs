//! The kernels as plain loops: the fallback, and the reference for the others.

use super::{BLOCK_CELLS, Blocks, CellQuads, RowBatch, SKETCH_DIMS, SketchQuery, screen::Passed};

pub fn row_dots(query: &[i16], plane: &[u8], rows: &[u32], dots: &mut [i32]) {
    for (dot, &row) in dots.iter_mut().zip(rows) {
        let row = &plane[row as usize * query.len()..][..query.len()];
        *dot = query.iter().zip(row).map(|(&a, &b)| i32::from(a) * i32::from(b as i8)).sum();
    }
}

pub fn screen(query: &SketchQuery, least: f32, planes: &[&[u8]], blocks: &Blocks, passed: &mut Vec<Passed>) {
    const STEP_BYTES: usize = SKETCH_DIMS / 4;
    let width = query.sketch_bytes();
    let mut test = |segment: u32, row: u32, bar: f32| {
        let sketches = planes[segment as usize];
        let (steps, factor) = sketches[row as usize * width..][..width].as_chunks::<STEP_BYTES>();
        let mut dot = query.offset;
        for (step, values) in query.values.iter().enumerate() {
            let (codes, shift, mask) =
                if query.is_of_signs { (steps[step / 2], step % 2, 1) } else { (steps[step], 0, 3_u8) };
            for (quarter, values) in values.as_chunks::<STEP_BYTES>().0.iter().enumerate() {
                let product = |(&codes, &value): (&u8, &i8)| {
                    i16::from(codes >> (2 * quarter + shift) & mask) * i16::from(value)
                };
                dot += i32::from(codes.iter().zip(values).map(product).sum::<i16>());
            }
        }
        let estimate = dot as f32 * f32::from_le_bytes([0, 0, factor[0], factor[1]]);
        if estimate - bar >= least {
            passed.push(Passed::new(segment, row, estimate - bar));
        }
    };
    for block in &blocks.runs {
        (block.first..block.first + block.count).for_each(|row| test(block.segment, row, block.bar));
    }
    for &block in &blocks.lists {
        let bars = &blocks.bars[block.first as usize..];
        blocks.listed(block).iter().zip(bars).for_each(|(&row, &bar)| test(block.segment, row, bar));
    }
    blocks.singles.iter().for_each(|single| test(single.segment, single.first, single.bar));
}

#[inline(always)]
pub fn list_bits((firsts, masks): (&[u32], &[u32]), list: Option<&[u32]>, rows: &mut Vec<u32>) {
    const STEP: usize = 8;
    let (start, mut length) = (rows.len(), rows.len());
    rows.resize(length + masks.iter().map(|bits| bits.count_ones() as usize).sum::<usize>() + STEP, 0);
    for (first, &(mut bits)) in firsts.iter().zip(masks) {
        // Writing several rows at a time, and then over those that weren't there, spares most wrong branches.
        loop {
            for row in &mut rows[length..length + STEP] {
                *row = first.wrapping_add(bits.trailing_zeros());
                length += usize::from(bits != 0);
                bits &= bits.wrapping_sub(1);
            }
            if bits == 0 {
                break;
            }
        }
    }
    rows.truncate(length);
    if let Some(list) = list {
        rows[start..].iter_mut().for_each(|place| *place = list[*place as usize]);
    }
}

pub fn cell_scores<const N: usize>(rows: &RowBatch<N>, cells: &[CellQuads], scales: &[f32], out: &mut [f32]) {
    for (row, out) in out.chunks_mut(scales.len()).enumerate() {
        let blocks = cells.chunks(rows.quads.len()).zip(scales.chunks(BLOCK_CELLS));
        for ((block, scales), out) in blocks.zip(out.chunks_mut(BLOCK_CELLS)) {
            let mut dots = [0; BLOCK_CELLS];
            for (own, quads) in rows.quads.iter().zip(block) {
                for (dot, quad) in dots.iter_mut().zip(&quads.0) {
                    *dot +=
                        own[row].iter().zip(quad).map(|(&a, &b)| i32::from(a) * i32::from(b)).sum::<i32>();
                }
            }
            for ((out, dot), scale) in out.iter_mut().zip(dots).zip(scales) {
                *out = dot as f32 * scale;
            }
        }
    }
}
