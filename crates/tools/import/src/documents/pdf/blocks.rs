//! Finds the lines of a page that are indented as a block quotation is.

/// In shares of the font's size.
const LEAST_INDENT: f64 = 1.2;

pub struct Row {
    pub text: String,
    pub left: f64,
    pub size: f64,
    pub begins_paragraph: bool,
}

impl Row {
    /// A stamp or a page's number is not, and may stand outside the margin.
    fn is_prose(&self) -> bool {
        self.text.split(' ').filter(|word| word.starts_with(char::is_lowercase)).count() >= 3
    }

    fn ends_sentence(&self) -> bool {
        let is_closing = |it: char| "\"”’)]".contains(it) || (it.is_numeric() && !it.is_ascii());
        self.text.trim_end_matches(is_closing).ends_with(['.', ':', '?', '!', '…'])
    }
}

/// One answer for each row.
pub fn rows_in_blocks(rows: &[Row]) -> Vec<bool> {
    let is_at_margin = |row: &&Row| row.is_prose() || row.text.ends_with([':', '.']);
    let margin = rows.iter().filter(is_at_margin).map(|row| row.left).fold(f64::MAX, f64::min);
    let is_indented = |row: &Row| row.left > margin + LEAST_INDENT * row.size;
    let (mut all, mut start) = (vec![false; rows.len()], 0);
    // A paragraph's first line may stand further in than the rest.
    let goes_on = |above: &Row, row: &Row| {
        is_indented(row)
            && !row.begins_paragraph
            && row.left < above.left + 0.5 * row.size
            && is_indented(above)
    };
    for run in rows.chunk_by(goes_on) {
        let (first, end) = (&run[0], start + run.len());
        let above = start.checked_sub(1).map(|it| &rows[it]);
        // The first line of an ordinary paragraph runs on at the margin.
        let runs_on = !run[run.len() - 1].ends_sentence()
            && rows.get(end).is_some_and(|next| !next.begins_paragraph && !is_indented(next));
        let length = run.len() - usize::from(runs_on);
        // The later lines of a list's item hang below its first.
        let is_hanging =
            !first.begins_paragraph && above.is_some_and(|it| it.is_prose() && !it.ends_sentence());
        let is_led = above.is_some_and(|it| {
            it.text.ends_with(':') || (all[start - 1] && (it.left - first.left).abs() < 0.5 * first.size)
        });
        let is_rest = first.text.starts_with(|it: char| it.is_lowercase() || it == '[');
        if is_indented(first)
            && !is_hanging
            && run.iter().any(Row::is_prose)
            && (length > 1 || is_led || is_rest)
        {
            all[start..start + length].fill(true);
        }
        start = end;
    }
    all
}
