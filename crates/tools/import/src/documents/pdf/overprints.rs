//! The harmless ways in which letters meet: as copies, as neighbours, and one on one.

use super::{canvas::Letter, sight::Sight};
use crate::documents::Colour;

/// How far from a letter its copy may be.
pub fn copy_reach(letter: &Letter) -> f64 {
    (0.12 * letter.size()).min(0.5 * letter.advance.length())
}

/// Which letters repeat another in the same place, as for bold type or a shadow. One that is shown stays, and else the last.
pub fn copies(letters: &[Letter], sights: &[Sight]) -> Vec<bool> {
    let mut order = Vec::from_iter(0..letters.len());
    let key = |place: usize| (&letters[place].text, letters[place].origin.x);
    order.sort_unstable_by(|&one, &other| {
        key(one).0.cmp(key(other).0).then(key(one).1.total_cmp(&key(other).1))
    });
    let mut is_copy = vec![false; letters.len()];
    for (rank, &one) in order.iter().enumerate() {
        let reach = copy_reach(&letters[one]);
        let near = order[rank + 1..]
            .iter()
            .take_while(|&&it| key(it).0 == key(one).0 && key(it).1 - key(one).1 <= reach);
        // Two layers of OCR place a word's letters differently, so they are compared word by word.
        let is_of_other_layer = |other: usize| {
            sights[one] == Sight::Ocr && sights[other] == Sight::Ocr && one.abs_diff(other) > 1
        };
        if let Some(&other) = near
            .take(256)
            .find(|&&it| letters[it].origin.distance(letters[one].origin) <= reach && !is_of_other_layer(it))
        {
            let (first, last) = (&letters[one.min(other)], &letters[one.max(other)]);
            let is_whited_out = last.origin.distance(first.origin) < 0.02 * first.size()
                && last.ink.is_some_and(|ink| ink.over(Colour::BLACK).is_like(Colour::WHITE))
                && last.clip.shows(last.at(0.5, 0.3));
            let is_shown = |place: usize| matches!(sights[place], Sight::Shown | Sight::TypedOver);
            let merit = |place: &usize| (is_shown(*place) && !is_whited_out, *place);
            let stays = if is_copy[one] || is_copy[other] {
                usize::MAX
            } else {
                std::cmp::max_by_key(one, other, merit)
            };
            is_copy[if stays == one { other } else { one }] = true;
        }
    }
    is_copy
}

/// Whether one is set right after the other. Narrow letters that lean reach well over each other.
pub fn are_neighbours(letters: &[Letter], one: usize, other: usize) -> bool {
    let (first, next) = (&letters[one.min(other)], &letters[one.max(other)]);
    one.abs_diff(other) == 1
        && (next.origin - first.origin).dot(first.advance) > 0.6 * first.advance.length_squared()
}

/// Whether they stand on one baseline, and the narrower is mostly within the other.
pub fn shares_place(one: &Letter, other: &Letter) -> bool {
    let (step, [own, others]) = (other.origin - one.origin, [one, other].map(|it| it.advance.length()));
    let start = step.dot(one.advance) / own;
    step.dot(one.up).abs() < 0.1 * one.up.length_squared()
        && own.min(start + others) - start.max(0.0) > 0.5 * own.min(others)
}

/// One letter may only have an accent or a tick on it. So it is typed over only if another is, a little further along its line,
/// or if several signs are struck on it. Brackets are a box for it, as in `(X)`.
pub fn forgive_lone_letters(letters: &[Letter], sights: &mut [Sight]) {
    const NEAR_LETTERS: usize = 4;
    let typed = Vec::from_iter((0..letters.len()).filter(|&place| sights[place] == Sight::TypedOver));
    let typed_words = Vec::from_iter(
        typed.iter().copied().filter(|&it| letters[it].text.starts_with(char::is_alphanumeric)),
    );
    typed.iter().for_each(|&place| sights[place] = Sight::Shown);
    let signs = Vec::from_iter(
        typed
            .iter()
            .map(|&it| &letters[it])
            .filter(|it| !it.text.starts_with(|it: char| it.is_alphanumeric() || "()[]{}".contains(it)))
            .take(256),
    );
    for (rank, &one) in typed_words.iter().enumerate() {
        if signs.iter().filter(|sign| shares_place(&letters[one], sign)).count() > 1 {
            sights[one] = Sight::TypedOver;
        }
        for &other in typed_words[rank + 1..].iter().take(NEAR_LETTERS) {
            let (up, step) = (letters[one].up, letters[other].origin - letters[one].origin);
            let [along, across] = [up.cross(step), up.dot(step)].map(|it| it.abs() / up.length_squared());
            let is_piled = other == one + 1 && typed_words.get(rank + 2) == Some(&(one + 2));
            if across < 0.5 && along < 2.0 && (along > 0.25 || is_piled) {
                (sights[one], sights[other]) = (Sight::TypedOver, Sight::TypedOver);
            }
        }
    }
}
