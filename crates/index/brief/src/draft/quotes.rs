//! Pairs a draft's quotation marks.

use std::ops::Range;

/// The last two are what curly marks become when they are decoded wrongly.
pub const MARKS: [char; 6] = ['"', '“', '”', '„', '\u{93}', '\u{94}'];
/// A mark that is still open this much later has lost its partner.
const LONGEST_BYTES: usize = 20_000;
/// Of a quotation that keeps its source's double marks.
const LONGEST_CARELESS_BYTES: usize = 400;

#[derive(PartialEq)]
enum Facing {
    Opens,
    Closes,
    /// As the marks of `" 'so' "` do.
    Either,
}

fn facing(text: &str, at: usize, mark: char) -> Facing {
    let before = text[..at].chars().next_back().unwrap_or('\n');
    let after = text[at + mark.len_utf8()..].chars().next().unwrap_or('\n');
    let is_led = before.is_whitespace() || "([".contains(before);
    let is_followed = after.is_whitespace() || ",;:)?!".contains(after);
    match mark {
        '“' | '„' | '\u{93}' => Facing::Opens,
        '”' | '\u{94}' => Facing::Closes,
        _ if before == '\n' => Facing::Opens,
        _ if after == '\n' => Facing::Closes,
        _ if is_led && (after.is_alphanumeric() || "`‘'$§(".contains(after)) => Facing::Opens,
        _ if !is_led && is_followed => Facing::Closes,
        _ => Facing::Either,
    }
}

/// Only such a quotation runs to several paragraphs.
fn is_set_apart(text: &str, at: usize) -> bool {
    at == 0 || ["\n", ": ", ", "].iter().any(|it| text[..at].ends_with(it))
}

/// The outermost quotations, in order and with their marks.
pub fn quoted(text: &str) -> Vec<Range<usize>> {
    let mut all = [in_double_marks(text), in_single_marks(text)].concat();
    all.sort_by_key(|quotation| quotation.start);
    all.dedup_by(|inner, outer| inner.start < outer.end);
    all
}

/// Whether these marked words only give something a short name, as in `(the “Act”)` or `(hereinafter “Venn II”)`.
pub fn defines_a_name(text: &str, marked: &Range<usize>) -> bool {
    const MOST_WORDS: usize = 5;
    let before = &text[text.ceil_char_boundary(marked.start.saturating_sub(300))..marked.start];
    let Some((earlier, lead)) = before.rsplit_once(['(', '[']) else { return false };
    let leads = ["", "a", "collectively", "hereafter", "hereinafter", "the", "together"];
    let name = text[marked.clone()].trim_matches(MARKS).trim_matches(SINGLE_MARKS);
    let words = Vec::from_iter(name.split(' ').take(MOST_WORDS + 1));
    // In a citation's parenthesis, other words may be the case's.
    let follows_citation = earlier.trim_end().ends_with(|it: char| it.is_ascii_digit() || ")]".contains(it));
    text[marked.end..].starts_with([')', ']'])
        && lead.split([' ', ',']).all(|word| leads.contains(&word))
        && words.len() <= MOST_WORDS
        && words.iter().all(|word| !word.starts_with(char::is_lowercase) || *word == "of")
        && (!follows_citation
            || !lead.is_empty()
            || earlier.contains(words[0])
            || (words.len() == 1 && !name.contains(char::is_lowercase)))
}

pub const SINGLE_MARKS: [char; 4] = ['\'', '‘', '’', '`'];

pub fn without_single_marks(quotation: &str) -> Option<&str> {
    Some(quotation.strip_prefix(SINGLE_MARKS)?.strip_suffix(SINGLE_MARKS)?.trim())
}

/// Such a mark is an apostrophe too. So it closes no quotation within a word, and one after an `s` only if no other does.
fn in_single_marks(text: &str) -> Vec<Range<usize>> {
    let (mut all, mut open, mut after_plural) = (Vec::new(), None, None);
    for (at, mark) in text.match_indices(['\'', '‘', '’', '`', '\n']).chain([(text.len(), "")]) {
        let (before, after) = (&text[..at], &text[at + mark.len()..]);
        let opens = (before.is_empty() || before.ends_with([' ', '\n', '(']))
            && mark != "’"
            && after.starts_with(|it: char| it.is_alphabetic() || "[.…$".contains(it));
        if mark.trim().is_empty() || opens {
            all.extend(open.zip(after_plural.take()).map(|(start, end)| start..end));
            open = (!mark.trim().is_empty()).then_some(at);
        } else if !after.starts_with(char::is_alphanumeric) && before.ends_with('s') {
            after_plural = Some(at + mark.len());
        } else if !after.starts_with(char::is_alphanumeric) {
            all.extend(open.take().map(|start| start..at + mark.len()));
        }
    }
    all
}

fn in_double_marks(text: &str) -> Vec<Range<usize>> {
    let (mut all, mut open) = (Vec::<Range<usize>>::new(), Vec::<usize>::new());
    // A quotation goes on into the next paragraph if that begins with a mark, or if a page's end only seemed to end one.
    let mut is_past_paragraph = false;
    for (at, mark) in text.char_indices() {
        is_past_paragraph |= mark == '\n';
        // A dash that is decoded wrongly ends as those marks do.
        if !MARKS.contains(&mark) || (mark != '"' && text[..at].ends_with('\u{80}')) {
            continue;
        }
        if open.last().is_some_and(|last| at - last > LONGEST_BYTES) {
            open.clear();
        }
        match facing(text, at, mark) {
            Facing::Opens
                if text[..at].ends_with('\n') && open.last().is_some_and(|&it| is_set_apart(text, it)) => {}
            Facing::Opens if is_past_paragraph => open = vec![at],
            Facing::Opens => open.push(at),
            Facing::Either if open.is_empty() => open.push(at),
            Facing::Closes | Facing::Either => {
                let Some(start) = open.pop() else { continue };
                let inner = all.partition_point(|inner| inner.start < start);
                // A quotation has others only inside single marks. So this one runs past footnotes, which have their own.
                let is_parted = all.get(inner).is_some_and(|first| {
                    at - start > LONGEST_CARELESS_BYTES
                        && !text[start..first.start].contains(['‘', '`', '\''])
                });
                if !is_parted {
                    all.truncate(inner);
                    all.push(start..at + mark.len_utf8());
                }
            }
        }
        is_past_paragraph = false;
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stray_mark_spoils_no_other_quotation() {
        for (text, expected) in [
            (r#"a 12" pipe, "one" and "two""#, vec![r#""one""#, r#""two""#]),
            ("The States' law, 'it's \"so\",' said “a ‘b’ c”", vec!["'it's \"so\",'", "“a ‘b’ c”"]),
            ("“lost. He said “one”.", vec!["“one”"]),
            (r#"He said "a "b" c" and " 'd' " too"#, vec![r#""a "b" c""#, r#"" 'd' ""#]),
            ("\"One.\n\"Two.\" So", vec!["\"One.\n\"Two.\""]),
            ("\"Lost.\nHe said \"two\" and 12\" more", vec!["\"two\""]),
        ] {
            assert_eq!(Vec::from_iter(quoted(text).into_iter().map(|it| &text[it])), expected);
        }
    }
}
