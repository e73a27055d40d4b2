//! The annotations that may cover text, and that the library does not paint: marks for redaction, and those that leave their
//! look to the viewer.

use hayro_interpret::{
    BlendMode,
    hayro_syntax::{
        object::{Array, Dict, Name},
        page::Page,
    },
    kurbo::{self, Affine, BezPath, Point, Rect},
};

use super::coats::{Area, Clip, Coat, Ink};
use crate::documents::Colour;

pub fn coats(page: &Page, to_page: Affine) -> Vec<Coat> {
    let all = page.raw().get::<Array>(b"Annots").unwrap_or_default();
    let painted = all.filter_iter::<Dict>().filter_map(|annotation| paint(&annotation, to_page));
    let coats = painted.flat_map(|(areas, ink)| areas.into_iter().map(move |area| (area, ink)));
    coats.map(|(area, ink)| Coat { area, clip: Clip::default(), ink, picture: None, letter: None }).collect()
}

fn paint(annotation: &Dict, to_page: Affine) -> Option<(Vec<Area>, Ink)> {
    let opacity = annotation.get::<f32>(b"CA").unwrap_or(1.0);
    let ink = |key: &[u8], blend| Some(Ink { colour: colour(&annotation.get(key)?)?, opacity, blend });
    let points = |key: &[u8]| annotation.get::<Array>(key).map(|numbers| points(&numbers, to_page));
    let around = |corners: &[Point]| {
        let first = Rect::from_points(corners[0], corners[0]);
        Area::of(corners.iter().fold(first, |all, &corner| all.union_pt(corner)))
    };
    let whole =
        || points(b"Rect").filter(|corners| !corners.is_empty()).map(|corners| vec![around(&corners)]);
    let lines =
        || points(b"QuadPoints").filter(|it| !it.is_empty()).map(|it| it.chunks(4).map(around).collect());
    match &*annotation.get::<Name>(b"Subtype")? {
        b"Redact" => Some((lines().or_else(whole)?, Ink::solid(Colour::BLACK))),
        _ if annotation.contains_key(b"AP") => None,
        b"Highlight" => Some((lines().or_else(whole)?, ink(b"C", BlendMode::Multiply)?)),
        b"Square" | b"Circle" | b"Polygon" if annotation.contains_key(b"IC") => {
            Some((whole()?, ink(b"IC", BlendMode::Normal)?))
        }
        b"Square" | b"Circle" => {
            let (width, outer) = (pen_width(annotation), whole()?[0].bounds);
            let Rect { x0, y0, x1, y1 } = outer.inset(-width / 2.0);
            let corners = [(x0, y0), (x1, y0), (x1, y1), (x0, y1), (x0, y0)].map(Point::from);
            Some((vec![outline(&corners, width)], ink(b"C", BlendMode::Normal)?))
        }
        b"FreeText" => Some((whole()?, ink(b"C", BlendMode::Normal)?)),
        b"Ink" | b"Line" | b"PolyLine" | b"Polygon" => {
            let drawn = annotation.get::<Array>(b"InkList").unwrap_or_default();
            let drawn = drawn.filter_iter::<Array>().map(|numbers| self::points(&numbers, to_page));
            let strokes = drawn.chain(points(b"L")).chain(points(b"Vertices"));
            let width = pen_width(annotation);
            Some((strokes.map(|stroke| outline(&stroke, width)).collect(), ink(b"C", BlendMode::Normal)?))
        }
        _ => None,
    }
}

fn points(numbers: &Array, to_page: Affine) -> Vec<Point> {
    let numbers = Vec::from_iter(numbers.filter_iter::<f64>());
    numbers.chunks_exact(2).map(|pair| to_page * Point::new(pair[0], pair[1])).collect()
}

fn colour(parts: &Array) -> Option<Colour> {
    match Vec::from_iter(parts.filter_iter::<f32>())[..] {
        [grey] => Some(Colour([grey; 3])),
        [red, green, blue] => Some(Colour([red, green, blue])),
        [cyan, magenta, yellow, black] => {
            Some(Colour([cyan, magenta, yellow].map(|it| (1.0 - it) * (1.0 - black))))
        }
        _ => None,
    }
}

fn pen_width(annotation: &Dict) -> f64 {
    let in_border = || annotation.get::<Array>(b"Border")?.filter_iter::<f64>().nth(2);
    annotation.get::<Dict>(b"BS").and_then(|style| style.get(b"W")).or_else(in_border).unwrap_or(1.0)
}

fn outline(points: &[Point], width: f64) -> Area {
    let mut path = BezPath::new();
    for (place, &point) in points.iter().enumerate() {
        if place == 0 { path.move_to(point) } else { path.line_to(point) }
    }
    Area::stroked(&path, kurbo::Stroke::new(width), Affine::IDENTITY)
}
