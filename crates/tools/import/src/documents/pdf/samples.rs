//! Draws a pattern, a mask or a glyph aside, and tells from a few points what it comes to.

use hayro_interpret::{
    MaskType, Paint, SoftMask,
    font::Glyph,
    kurbo::{Affine, Point, Rect, Shape, Vec2},
    pattern::Pattern,
};

use super::canvas::Canvas;
use crate::documents::Colour;

const STEPS: u32 = 8;

fn grid(within: Rect) -> impl Iterator<Item = Point> {
    (0..STEPS * STEPS).map(move |step| {
        let [x, y] = [step % STEPS, step / STEPS].map(|it| (f64::from(it) + 0.5) / f64::from(STEPS));
        within.origin() + Vec2::new(x * within.width(), y * within.height())
    })
}

/// The colour, already weighted by the opacity, and then that opacity.
fn layer_at(canvas: &Canvas, point: Point) -> [f32; 4] {
    let [Colour([red, green, blue]), on_white] =
        [Colour::BLACK, Colour::WHITE].map(|it| canvas.colour_at(point, it));
    [red, green, blue, 1.0 - (on_white.0[0] - red)]
}

/// Its mean colour and opacity over an area of the page.
pub fn mean_of(pattern: &Pattern, area: Rect) -> (Colour, f32) {
    let (samples, opacity): (Vec<[f32; 4]>, _) = match pattern {
        Pattern::Tiling(tile) => {
            let mut canvas = Canvas::aside();
            tile.interpret(&mut canvas, Affine::IDENTITY);
            let cell = Rect::from_origin_size(
                tile.bbox.origin(),
                (tile.x_step.abs().into(), tile.y_step.abs().into()),
            );
            (grid(cell).map(|point| layer_at(&canvas, point)).collect(), tile.opacity)
        }
        Pattern::Shading(shading) => {
            let scale = f64::from(STEPS) / area.width().max(area.height()).max(1.0);
            let texture = shading.encode().render_texture(area, scale as f32);
            let weighted = |pixel: &[u8]| {
                let [red, green, blue, opacity] = [0, 1, 2, 3].map(|part| f32::from(pixel[part]) / 255.0);
                [red * opacity, green * opacity, blue * opacity, opacity]
            };
            (texture.data.chunks_exact(4).map(weighted).collect(), 1.0)
        }
    };
    let sum = |part: usize| samples.iter().map(|it| it[part]).sum::<f32>();
    (
        Colour([0, 1, 2].map(|part| sum(part) / sum(3).max(1e-6))),
        opacity * sum(3) / samples.len().max(1) as f32,
    )
}

/// Whether it is a box that fills its place, as when black squares are typed over words or in place of them.
pub fn is_block<'a>(glyph: &Glyph<'a>, width: f64, paint: &Paint<'a>) -> bool {
    let mut points = grid(Rect::new(0.06 * width, 60.0, 0.94 * width, 560.0));
    width > 300.0
        && match glyph {
            Glyph::Outline(glyph) => {
                let outline = glyph.outline();
                points.all(|point| outline.winding(point) != 0)
            }
            Glyph::Type3(glyph) => {
                let mut canvas = Canvas::aside();
                glyph.interpret(&mut canvas, Affine::IDENTITY, Affine::IDENTITY, paint);
                points.all(|point| layer_at(&canvas, point)[3] > 0.5)
            }
        }
}

/// How much of what is drawn through a mask shows.
pub struct Mask {
    canvas: Canvas,
    /// Without one, it goes by its opacity and not by its lightness.
    backdrop: Option<Colour>,
}

impl Mask {
    pub fn of(mask: &SoftMask) -> Self {
        let mut canvas = Canvas::aside();
        mask.interpret(&mut canvas);
        let [red, green, blue, _] = mask.background_color().to_rgba().components();
        Self {
            canvas,
            backdrop: (mask.mask_type() == MaskType::Luminosity).then_some(Colour([red, green, blue])),
        }
    }

    pub fn opacity_at(&self, point: Point) -> f32 {
        match self.backdrop {
            Some(backdrop) => self.canvas.colour_at(point, backdrop).0.iter().sum::<f32>() / 3.0,
            None => layer_at(&self.canvas, point)[3],
        }
    }
}
