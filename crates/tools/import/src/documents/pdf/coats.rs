//! What a page paints, and the colour that this leaves at a point.

use std::rc::Rc;

use hayro_interpret::{
    BlendMode, FillRule, ImageData, LumaData,
    kurbo::{Affine, BezPath, Point, Rect, Shape, Stroke, StrokeOpts, stroke},
};

use crate::documents::Colour;

/// Viewers draw a thinner line about this wide, since it gets at least a pixel.
pub const LEAST_PEN_POINTS: f64 = 0.5;

/// A filled outline, in the page's points.
pub struct Area {
    pub path: BezPath,
    pub rule: FillRule,
    pub bounds: Rect,
}

impl Area {
    pub fn new(open: &BezPath, rule: FillRule) -> Self {
        // A fill closes each part of its path.
        let mut path = BezPath::new();
        for part in open.subpaths() {
            path.extend(part.iter().copied());
            path.close_path();
        }
        Self { bounds: path.bounding_box(), path, rule }
    }

    pub fn of(rect: Rect) -> Self {
        Self::new(&rect.to_path(0.1), FillRule::NonZero)
    }

    /// What a pen covers. Its width and the path are in the units that `to_page` converts.
    pub fn stroked(path: &BezPath, pen: Stroke, to_page: Affine) -> Self {
        let (scale, options) = (to_page.spectral_norm(), StrokeOpts::default());
        let outline = if pen.width * scale >= LEAST_PEN_POINTS {
            to_page * stroke(path, &pen, &options, 0.25 / scale)
        } else {
            stroke(&(to_page * path), &Stroke { width: LEAST_PEN_POINTS, ..pen }, &options, 0.25)
        };
        Self::new(&outline, FillRule::NonZero)
    }

    fn has(&self, point: Point) -> bool {
        self.bounds.contains(point)
            && match self.rule {
                FillRule::NonZero => self.path.winding(point) != 0,
                FillRule::EvenOdd => self.path.winding(point) % 2 != 0,
            }
    }
}

/// The areas outside which nothing is drawn.
#[derive(Clone, Default)]
pub struct Clip(pub Option<Rc<(Area, Clip)>>);

impl Clip {
    pub fn is_within(&self, outer: Rect) -> bool {
        std::iter::successors(self.0.as_ref(), |link| link.1.0.as_ref())
            .any(|link| outer.contains_rect(link.0.bounds))
    }

    pub fn shows(&self, point: Point) -> bool {
        std::iter::successors(self.0.as_ref(), |link| link.1.0.as_ref()).all(|link| link.0.has(point))
    }
}

#[derive(Clone, Copy)]
pub struct Ink {
    pub colour: Colour,
    pub opacity: f32,
    pub blend: BlendMode,
}

impl Ink {
    pub const fn solid(colour: Colour) -> Self {
        Self { colour, opacity: 1.0, blend: BlendMode::Normal }
    }

    /// A rare way of blending counts as covering.
    pub fn over(self, below: Colour) -> Colour {
        Colour(std::array::from_fn(|part| {
            let (own, below) = (self.colour.0[part], below.0[part]);
            let blended = match self.blend {
                BlendMode::Multiply => own * below,
                BlendMode::Darken => own.min(below),
                BlendMode::Screen => own + below - own * below,
                BlendMode::Lighten => own.max(below),
                BlendMode::Difference => (own - below).abs(),
                _ => own,
            };
            below + (blended - below) * self.opacity
        }))
    }
}

pub struct Picture {
    /// From the page to the square of side 1 that the picture fills.
    pub from_page: Affine,
    /// Without them it has its coat's colour.
    pub colours: Option<ImageData>,
    pub opacities: Option<LumaData>,
}

impl Picture {
    fn ink_at(&self, point: Point, mut ink: Ink) -> Ink {
        let Point { x, y } = self.from_page * point;
        let place = |width: u32, height: u32| {
            let along = |share: f64, size: u32| {
                ((share * f64::from(size)) as u32).min(size.saturating_sub(1)) as usize
            };
            along(y, height) * width as usize + along(x, width)
        };
        let share = |data: &[u8], at: usize| data.get(at).map_or(1.0, |&byte| f32::from(byte) / 255.0);
        match &self.colours {
            Some(ImageData::Luma(it)) => {
                ink.colour = Colour([share(&it.data, place(it.width, it.height)); 3])
            }
            Some(ImageData::Rgb(it)) => {
                ink.colour =
                    Colour([0, 1, 2].map(|part| share(&it.data, 3 * place(it.width, it.height) + part)));
            }
            None => {}
        }
        ink.opacity *= self.opacities.as_ref().map_or(1.0, |it| share(&it.data, place(it.width, it.height)));
        ink
    }
}

pub struct Coat {
    pub area: Area,
    pub clip: Clip,
    pub ink: Ink,
    pub picture: Option<Picture>,
    /// The place of the letter whose shape this is.
    pub letter: Option<usize>,
}

impl Coat {
    pub fn ink_at(&self, point: Point) -> Option<Ink> {
        (self.area.has(point) && self.clip.shows(point))
            .then(|| self.picture.as_ref().map_or(self.ink, |picture| picture.ink_at(point, self.ink)))
    }
}
