//! Whether a field's drawing shows its value. A field's script may format `1234.5` as `$1,234.50`, and is never run.

/// A drawing wraps a value's lines and adds signs such as `$`. Only with a format may it round, pad or leave out a zero.
pub fn is_drawing_of(value: &str, drawn: &str, has_format: bool) -> bool {
    let has_same = |kind: fn(char) -> bool| value.matches(kind).eq(drawn.matches(kind));
    match (amount(value), amount(drawn)) {
        (Some((own, _)), Some((other, step))) if has_format => (own - other).abs() <= 0.501 * step,
        (Some((own, _)), Some((other, _))) => own == other && has_same(char::is_alphanumeric),
        (Some((own, _)), None) if has_format && drawn.trim().is_empty() => own == 0.0,
        _ => {
            let [own, others] = [value, drawn].map(|it| {
                Vec::from_iter(it.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty()))
            });
            if own.len() != others.len() {
                return has_same(char::is_alphanumeric);
            }
            let is_same =
                |(own, other): (&&str, &&str)| own == other || (has_format && is_padded(own, other));
            has_same(char::is_alphabetic) && own.iter().zip(&others).all(is_same)
        }
    }
}

/// As a date's `3` is to `03`, and its `24` to `2024`.
fn is_padded(own: &str, other: &str) -> bool {
    let is_year = |long: &str, short| long.len() == 4 && &long[2..] == short;
    own.trim_start_matches('0') == other.trim_start_matches('0') || is_year(own, other) || is_year(other, own)
}

/// What a text such as `($1,234.50)` or `7.5%` is worth, and what a step of its last digit is.
fn amount(text: &str) -> Option<(f64, f64)> {
    let text = text.replace(['$', '€', '£', ','], "");
    let owed = text.trim().strip_prefix('(').and_then(|it| it.strip_suffix(')'));
    let signed = owed.unwrap_or(&text).trim();
    let number = signed.trim_end_matches('%').trim();
    if number.contains(char::is_alphabetic) {
        return None;
    }
    let unit = if signed.ends_with('%') { 0.01 } else { 1.0 };
    let decimals = number.split_once('.').map_or(0, |it| it.1.len());
    let worth = number.parse::<f64>().ok()? * if owed.is_some() { -unit } else { unit };
    Some((worth, unit * 0.1_f64.powi(decimals as i32)))
}
