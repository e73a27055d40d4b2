//! How dates and numbers are spelled in text. Filters and the importer share these rules.

use std::cmp::Ordering;

use std::ops::RangeInclusive;

use jiff::{
    civil::{Date, DateTime, Time},
    fmt::temporal::Pieces,
};

/// The length of `2019-04-02`.
pub const DAY_BYTES: usize = 10;

const QUOTES: [char; 6] = ['"', '\'', '“', '”', '‘', '’'];

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

pub fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether the text is digits, with at most a sign and a decimal point.
pub fn is_numeral(text: &str) -> bool {
    text.strip_prefix(['-', '+']).unwrap_or(text).splitn(2, '.').all(is_digits)
}

/// A [numeral](is_numeral)'s sign, and its size: the number of whole digits, those, and the fraction's. No zero is idle.
pub fn sign_and_size(numeral: &str) -> (i8, (usize, &str, &str)) {
    let digits = numeral.trim_start_matches(['-', '+', '0']);
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let size = (whole.len(), whole, fraction.trim_end_matches('0'));
    let sign = if numeral.starts_with('-') { -1 } else { 1 };
    (if size == (0, "", "") { 0 } else { sign }, size)
}

/// Orders two [numerals](is_numeral) by their value, however many digits they have.
pub fn compare_numerals(one: &str, other: &str) -> Ordering {
    let ((sign, size), (other_sign, other_size)) = (sign_and_size(one), sign_and_size(other));
    sign.cmp(&other_sign).then(if sign < 0 { other_size.cmp(&size) } else { size.cmp(&other_size) })
}

pub fn is_quoted(text: &str) -> bool {
    text.strip_prefix(QUOTES).is_some_and(|rest| rest.ends_with(QUOTES))
}

/// Whether the text begins like the pattern, in which `0` stands for any digit.
fn begins_like(text: &str, pattern: &str) -> bool {
    let fits = |(byte, wanted): (u8, u8)| if wanted == b'0' { byte.is_ascii_digit() } else { byte == wanted };
    text.len() >= pattern.len() && text.bytes().zip(pattern.bytes()).all(fits)
}

/// The day of `2019-04-02`, which a time may follow. It is the day as written, whatever the time's zone.
pub fn day(text: &str) -> Option<Date> {
    let (day, time) = text.split_at_checked(DAY_BYTES).filter(|_| begins_like(text, "0000-00-00"))?;
    let is_time = ["T0", "t0", " 0"].iter().any(|start| begins_like(time, start));
    (time.is_empty() || is_time).then(|| day.parse().ok())?
}

/// The days of `2019`, `2019-04` or `2019-04-02`, or the day of a time.
pub fn days(text: &str) -> Option<RangeInclusive<Date>> {
    match text.len() {
        4 if is_digits(text) && !text.starts_with('0') => {
            day(&format!("{text}-01-01")).map(|first| first..=first.last_of_year())
        }
        7 => day(&format!("{text}-01")).map(|first| first..=first.last_of_month()),
        _ => day(text).map(|day| day..=day),
    }
}

/// An ISO date and time, in UTC. With no offset it is in UTC already, and with no time it is midnight.
pub fn instant(text: &str) -> Option<DateTime> {
    let pieces = Pieces::parse(text.trim_end_matches(" UTC")).ok()?;
    let time = pieces.date().to_datetime(pieces.time().unwrap_or(Time::midnight()));
    match pieces.to_numeric_offset() {
        Some(offset) => Some(time.saturating_sub(offset.duration_since(jiff::tz::Offset::UTC))),
        // What a zone's name means changes with the machine's tables.
        None => pieces.time_zone_annotation().is_none().then_some(time),
    }
}

/// A time without the `[America/New_York]` after it. That is how earlier releases read a bound, and so their rules do.
pub fn without_zone_name(text: &str) -> &str {
    text.split_once('[').filter(|_| day(text).is_some() && text.ends_with(']')).map_or(text, |(time, _)| time)
}

/// Whether the text is an ISO day with a time that [`instant`] can't read, as in `2019-04-02 3:15 PM`.
pub fn has_other_time(text: &str) -> bool {
    text.len() > DAY_BYTES && day(text).is_some() && instant(text).is_none()
}

/// Whether the text looks like a date, and is not one that is read whole: `4/2/2019`, `April 2019`, `2019-02-30`.
pub fn is_other_date(text: &str) -> bool {
    /// `Wednesday, 25 September 2019 10:15:00.000000 PM +01:00` is shorter.
    const MOST_BYTES: usize = 64;
    if days(text).is_some() {
        return has_other_time(text);
    } else if text.len() > MOST_BYTES {
        return false;
    }
    // As a word processor or another standard writes it: in quotes, with dashes, with a zone, or with no hyphens.
    let plain = text.trim_matches(QUOTES).replace(['‐', '‑', '–', '—', '−'], "-");
    let has_zone = plain.split_at_checked(DAY_BYTES).is_some_and(|(date, zone)| {
        day(date).is_some() && (zone == "Z" || begins_like(zone, "+00:00") || begins_like(zone, "-00:00"))
    });
    let is_compact = begins_like(&plain, "00000000T0000") && instant(&plain).is_some();
    if day(&plain).is_some() || has_zone || is_compact {
        return true;
    }
    let text = plain.to_ascii_lowercase();
    // A time, and whatever follows it, says nothing about the date.
    let date =
        text.split_once(':').map_or(&*text, |(date, _)| date.rsplit_once([' ', 't']).unzip().0.unwrap_or(""));
    let is_name =
        |names: &[&str], part: &str| part.len() >= 3 && names.iter().any(|name| name.starts_with(part));
    let weekdays = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
    let parts = date.split(['/', '.', '-', ' ', ',', '年', '月', '日']);
    let parts: Vec<_> = parts.filter(|part| !part.is_empty() && !is_name(&weekdays, part)).collect();
    let is_month = |part: &str| is_name(&MONTHS, part);
    let is_up_to = |most: u8, part: &str| {
        let digits = ["st", "nd", "rd", "th"].iter().find_map(|end| part.strip_suffix(end)).unwrap_or(part);
        digits.len() <= 2 && digits.parse().is_ok_and(|number: u8| (1..=most).contains(&number))
    };
    let is_day_or_month = |part| is_up_to(31, part) || is_month(part);
    let is_full_year = |part: &str| is_digits(part) && part.len() == 4;
    let is_year = |part: &str| is_full_year(part) || (is_digits(part) && part.len() == 2);
    match parts[..] {
        [_, _, _] if date.len() == DAY_BYTES && begins_like(date, "0000-00-00") => true,
        [a, b, c] => {
            is_day_or_month(b) && ((is_day_or_month(a) && is_year(c)) || (is_year(a) && is_up_to(31, c)))
        }
        // Numbers alone, as in 12/2019, are as likely to be a docket's.
        [a, b] => (is_month(a) && is_year(b)) || (is_full_year(a) && is_month(b)),
        _ => false,
    }
}

/// Whether it is a whole number that 64 bits can't hold. JSON readers round those, so they are treated as text.
pub fn is_long_integer(text: &str) -> bool {
    let is_whole = is_digits(text.strip_prefix('-').unwrap_or(text));
    is_whole && text.parse::<i64>().is_err() && text.parse::<u64>().is_err()
}

/// Whether the text looks like a number, and is no numeral: `1,250`, `$12.50`, `15%`.
pub fn is_other_number(text: &str) -> bool {
    const MARKS: [char; 5] = [',', '\'', '’', '\u{a0}', '\u{202f}'];
    const UNITS: [char; 6] = ['$', '€', '£', '¥', '%', '−'];
    let digits = text.trim_matches(|c| UNITS.contains(&c) || " \u{a0}-()".contains(c));
    (text.contains(MARKS) || text.contains(UNITS))
        && digits.split(|c| c == '.' || MARKS.contains(&c)).all(is_digits)
}
