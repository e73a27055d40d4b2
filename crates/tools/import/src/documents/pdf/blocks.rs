//! Finds the lines of a page that are indented as a block quotation is.

/// In shares of the font's size.
const LEAST_INDENT: f64 = 1.2;

pub struct Row {
    pub text: String,
    pub left: f64,
    pub right: f64,
    pub size: f64,
    pub begins_paragraph: bool,
}

impl Row {
    /// A stamp or a page's number is not, and may stand outside the margin.
    fn is_prose(&self) -> bool {
        self.text.split(' ').filter(|word| word.starts_with(char::is_lowercase)).count() >= 3
    }

    /// A heading, a date or a footer does not.
    fn may_cite(&self) -> bool {
        self.text
            .split([' ', ',', '('])
            .any(|it| ["v.", "v", "re", "Id.", "id.", "Ibid.", "supra", "at", "U.S."].contains(&it))
    }

    fn may_begin_item(&self) -> bool {
        let label = self.text.split(' ').next().unwrap_or_default();
        self.begins_paragraph || !label.ends_with(char::is_alphanumeric) && label.chars().count() <= 5
    }

    fn ends_sentence(&self) -> bool {
        let is_closing = |it: char| "\"”’)]".contains(it) || (it.is_numeric() && !it.is_ascii());
        self.text.trim_end_matches(is_closing).ends_with(['.', ':', '?', '!', '…'])
    }
}

/// Where the prose of the last page that had any begins and ends.
#[derive(Default)]
pub struct Margins(Option<(f64, f64)>);

impl Margins {
    /// The next page's left one. A page that a block fills does not show it, so one that is only narrower has the last page's.
    fn turn_to(&mut self, rows: &[Row]) -> f64 {
        let prose = || rows.iter().filter(|row| row.is_prose() || row.text.ends_with([':', '.']));
        let left = prose().map(|row| row.left).fold(f64::MAX, f64::min);
        let Some(widest) = prose().max_by(|one, other| one.right.total_cmp(&other.right)) else {
            return left;
        };
        match self.0.replace((left, widest.right)) {
            // A page that faces the last one may be shifted as a whole.
            Some((last_left, last_right)) if widest.right - last_right < 0.5 * (left - last_left) => {
                left.min(last_left)
            }
            _ => left,
        }
    }
}

/// One answer for each row.
pub fn rows_in_blocks(rows: &[Row], margins: &mut Margins) -> Vec<bool> {
    let margin = margins.turn_to(rows);
    let right = rows.iter().map(|row| row.right).fold(margin, f64::max);
    let is_indented = |row: &Row| row.left > margin + LEAST_INDENT * row.size;
    // The first line of an ordinary paragraph runs on at the margin.
    let runs_on =
        |row: &Row, next: &Row| !row.ends_sentence() && !next.begins_paragraph && !is_indented(next);
    let first_lines =
        rows.windows(2).filter(|it| is_indented(&it[0]) && it[0].is_prose() && runs_on(&it[0], &it[1]));
    let first_lines = Vec::from_iter(first_lines.map(|it| it[0].left).take(8));
    let (mut all, mut start) = (vec![false; rows.len()], 0);
    // A paragraph's first line may stand further in than the rest.
    let goes_on = |above: &Row, row: &Row| {
        is_indented(row)
            && !row.begins_paragraph
            && !(above.text.ends_with(':')
                || (above.ends_sentence() && row.left < above.left - 0.5 * row.size))
            && row.left < above.left + 0.5 * row.size
            && is_indented(above)
    };
    for run in rows.chunk_by(goes_on) {
        let (first, end) = (&run[0], start + run.len());
        let above = start.checked_sub(1).map(|it| &rows[it]);
        let length =
            run.len() - usize::from(rows.get(end).is_some_and(|next| runs_on(&run[run.len() - 1], next)));
        // The later lines of a list's item hang below its first.
        let is_hanging = !first.begins_paragraph
            && above.is_some_and(|it| it.is_prose() && !it.ends_sentence() && it.may_begin_item());
        let is_led = above.is_some_and(|it| {
            it.text.ends_with(':') || (all[start - 1] && (it.left - first.left).abs() < 0.5 * first.size)
        });
        // Paragraphs of one line each are indented alike too.
        let is_wrapped =
            run[..length.saturating_sub(1)].iter().any(|row| !row.ends_sentence() && row.is_prose());
        let is_like_first_line = first_lines.iter().any(|left| (left - first.left).abs() < 0.5 * first.size);
        let is_rest = first.text.starts_with(|it: char| it.is_lowercase() || it == '[');
        let stops_short = first.right < 0.8 * right + 0.2 * margin;
        // One line by itself is a block if a citation follows at the margin, where paragraphs do not begin.
        let is_set_apart = run.len() == 1
            && !first_lines.is_empty()
            && first.ends_sentence()
            && rows.get(end).is_some_and(|next| {
                !is_indented(next)
                    && (next.begins_paragraph || !is_like_first_line || stops_short)
                    && next.may_cite()
            });
        if is_indented(first)
            && !is_hanging
            && run.iter().any(Row::is_prose)
            && (is_wrapped || (is_led && !is_like_first_line) || is_rest || is_set_apart)
        {
            all[start..start + length].fill(true);
        }
        start = end;
    }
    all
}
