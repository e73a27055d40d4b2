//! Which parts of a table's style, such as its first row or its bands, apply to a cell.

use std::{cell::RefCell, collections::HashMap};

use roxmltree::Node;

use super::{attribute, child, name, value};

/// A row's place in its table, or a cell's in its row.
#[derive(Clone, Copy)]
struct Place {
    number: usize,
    is_last: bool,
}

/// Each table and row is counted once, since a table may have thousands of rows.
#[derive(Default)]
pub struct Places<'a, 'i>(RefCell<HashMap<Node<'a, 'i>, Place>>);

impl<'a, 'i> Places<'a, 'i> {
    fn of(&self, member: Node<'a, 'i>, whole: Node<'a, 'i>) -> Place {
        let mut known = self.0.borrow_mut();
        if !known.contains_key(&member) {
            let is_own = |it: &Node| it.ancestors().find(|it| name(*it) == name(whole)) == Some(whole);
            let all =
                Vec::from_iter(whole.descendants().filter(|it| name(*it) == name(member)).filter(is_own));
            known.extend(
                (0..).zip(&all).map(|(number, &it)| (it, Place { number, is_last: number + 1 == all.len() })),
            );
        }
        known[&member]
    }

    /// The names of a cell's parts, the strongest first. `properties` are its table's, the nearest first.
    pub fn parts(&self, [cell, row, table]: [Node<'a, 'i>; 3], properties: &[Node]) -> Vec<&'static str> {
        let look = properties.iter().find_map(|it| child(*it, "tblLook"));
        let is_set = |key, bit: u16| match look.and_then(|it| attribute(it, key)) {
            Some(written) => matches!(written, "1" | "true" | "on"),
            None => {
                // Word's own choice: the first row, the first column, and bands of rows.
                const USUAL: u16 = 0x4a0;
                let bits = look.and_then(|it| u16::from_str_radix(attribute(it, "val")?, 16).ok());
                bits.unwrap_or(USUAL) & bit != 0
            }
        };
        let (down, across) = (self.of(row, table), self.of(cell, row));
        let (has_top, has_left) = (is_set("firstRow", 0x20), is_set("firstColumn", 0x80));
        let (top, bottom) = (has_top && down.number == 0, is_set("lastRow", 0x40) && down.is_last);
        let (left, right) = (has_left && across.number == 0, is_set("lastColumn", 0x100) && across.is_last);
        let band = |place: Place, has_first: bool, key| {
            let size = properties.iter().find_map(|it| value(*it, key)?.parse::<usize>().ok()).unwrap_or(1);
            place.number.saturating_sub(has_first.into()) / size.max(1) % 2
        };
        let parts = [
            ("nwCell", top && left),
            ("neCell", top && right),
            ("swCell", bottom && left),
            ("seCell", bottom && right),
            ("firstRow", top),
            ("lastRow", bottom),
            ("firstCol", left),
            ("lastCol", right),
            (
                ["band1Horz", "band2Horz"][band(down, has_top, "tblStyleRowBandSize")],
                !(top || bottom || is_set("noHBand", 0x200)),
            ),
            (
                ["band1Vert", "band2Vert"][band(across, has_left, "tblStyleColBandSize")],
                !(left || right || is_set("noVBand", 0x400)),
            ),
            ("wholeTable", true),
        ];
        parts.into_iter().filter_map(|(part, applies)| applies.then_some(part)).collect()
    }
}
