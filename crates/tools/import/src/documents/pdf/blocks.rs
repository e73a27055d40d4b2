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
        let is_hanging =
            !first.begins_paragraph && above.is_some_and(|it| it.is_prose() && !it.ends_sentence());
        let is_led = above.is_some_and(|it| {
            it.text.ends_with(':') || (all[start - 1] && (it.left - first.left).abs() < 0.5 * first.size)
        });
        // Paragraphs of one line each are indented alike too.
        let is_wrapped =
            run[..length.saturating_sub(1)].iter().any(|row| !row.ends_sentence() && row.is_prose());
        let is_like_first_line = first_lines.iter().any(|left| (left - first.left).abs() < 0.5 * first.size);
        let is_rest = first.text.starts_with(|it: char| it.is_lowercase() || it == '[');
        if is_indented(first)
            && !is_hanging
            && run.iter().any(Row::is_prose)
            && (is_wrapped || (is_led && !is_like_first_line) || is_rest)
        {
            all[start..start + length].fill(true);
        }
        start = end;
    }
    all
}
