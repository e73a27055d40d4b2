//! Matrix products.
//!
//! Each output is its bias plus one fused multiply-add for each input, first to last. The size of a tile
//! decides only which outputs are worked out side by side, so every processor gives the same bits.

use std::marker::PhantomData;

use super::register::Register;

/// The columns of a matrix are stored this many at a time.
const PANEL: usize = 32;

/// The right-hand side of a product, with a bias for each column.
#[derive(Default)]
pub struct Packed {
    inputs: usize,
    outputs: usize,
    /// For each panel: its biases, then a row for each input.
    rows: Vec<PanelRow>,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct PanelRow([f32; PANEL]);

impl Packed {
    /// `weight` takes an input and an output. Outputs past the end of `bias` have none.
    #[inline(always)]
    pub fn fill(
        &mut self,
        inputs: usize,
        outputs: usize,
        bias: &[f32],
        weight: impl Fn(usize, usize) -> f32,
    ) {
        (self.inputs, self.outputs) = (inputs, outputs);
        self.rows.clear();
        self.rows.resize(outputs.div_ceil(PANEL) * (inputs + 1), PanelRow::default());
        for (panel, first) in self.rows.chunks_mut(inputs + 1).zip((0..).step_by(PANEL)) {
            for (value, bias) in panel[0].0.iter_mut().zip(bias.iter().skip(first)) {
                *value = *bias;
            }
            for (input, row) in panel[1..].iter_mut().enumerate() {
                for (value, output) in row.0.iter_mut().zip(first..outputs) {
                    *value = weight(input, output);
                }
            }
        }
    }

    pub fn outputs(&self) -> usize {
        self.outputs
    }

    /// Multiplies `count` rows, each `stride` values after the last.
    #[inline(always)]
    pub fn multiply<R: Register, const ROWS: usize>(
        &self,
        tiles: Tiles<R, ROWS>,
        count: usize,
        (left, left_stride): (&[f32], usize),
        (out, out_stride): (&mut [f32], usize),
    ) {
        let mut sums = [[0.0; PANEL]; ROWS];
        for (panel, column) in self.rows.chunks(self.inputs + 1).zip((0..).step_by(PANEL)) {
            let width = (self.outputs - column).min(PANEL);
            for top in (0..count).step_by(ROWS) {
                let mut rows = [left; ROWS];
                for (number, row) in rows.iter_mut().enumerate() {
                    // A tile that hangs over the end repeats the last row.
                    *row = &left[(top + number).min(count - 1) * left_stride..];
                }
                tiles.multiply(rows, panel, &mut sums);
                for (row, sums) in (top..count).zip(&sums) {
                    let out = &mut out[row * out_stride + column..];
                    // A copy of constant length needs no call.
                    if width == PANEL {
                        out[..PANEL].copy_from_slice(sums);
                    } else {
                        out[..width].copy_from_slice(&sums[..width]);
                    }
                }
            }
        }
    }
}

/// Sums are kept in `ROWS` by two registers. A value of this type shows that the processor has them.
#[derive(Clone, Copy)]
pub struct Tiles<R, const ROWS: usize>(PhantomData<R>);

impl<R: Register, const ROWS: usize> Tiles<R, ROWS> {
    /// # Safety
    /// The processor must have the instructions of `R`.
    pub unsafe fn new() -> Self {
        const { assert!(PANEL.is_multiple_of(2 * R::LANES)) };
        Self(PhantomData)
    }

    #[inline(always)]
    fn multiply(self, rows: [&[f32]; ROWS], panel: &[PanelRow], out: &mut [[f32; PANEL]; ROWS]) {
        let (bias, weights) = panel.split_first().expect("a panel starts with its biases");
        assert!(rows.iter().all(|row| row.len() >= weights.len()));
        for first in (0..PANEL).step_by(2 * R::LANES) {
            let second = first + R::LANES;
            // SAFETY: `self` vouches for the instructions, two registers divide a panel, and the rows' lengths
            // have just been checked.
            unsafe {
                let mut sums =
                    [[R::load(bias.0.as_ptr().add(first)), R::load(bias.0.as_ptr().add(second))]; ROWS];
                for (input, weights) in weights.iter().enumerate() {
                    let weights =
                        [R::load(weights.0.as_ptr().add(first)), R::load(weights.0.as_ptr().add(second))];
                    for row in 0..ROWS {
                        let value = R::splat(*rows[row].get_unchecked(input));
                        sums[row] = [
                            value.mul_add(weights[0], sums[row][0]),
                            value.mul_add(weights[1], sums[row][1]),
                        ];
                    }
                }
                for row in 0..ROWS {
                    sums[row][0].store(out[row].as_mut_ptr().add(first));
                    sums[row][1].store(out[row].as_mut_ptr().add(second));
                }
            }
        }
    }
}
