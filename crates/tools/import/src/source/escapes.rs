//! The backslashes of a database's dump, as PostgreSQL's `COPY` and `mysql -B` write them.

/// What a backslash and this letter stand for.
fn escaped(letter: char) -> Option<char> {
    match letter {
        'n' => Some('\n'),
        'r' => Some('\r'),
        't' => Some('\t'),
        'b' => Some('\x08'),
        'v' => Some('\x0b'),
        'f' => Some('\x0c'),
        '0' => Some('\0'),
        '\\' => Some('\\'),
        _ => None,
    }
}

/// Whether a database could have written the cell. It could have written `C:\new`, and not `C:\Users\tom`.
fn could_be_dumped(cell: &str) -> bool {
    let mut characters = cell.chars();
    while characters.any(|character| character == '\\') {
        if characters.next().and_then(escaped).is_none() {
            return false;
        }
    }
    !cell.contains('\n')
}

/// Whether free text may have escapes. As plain text, `\n` would join the word after it.
pub fn may_be_in_prose(cell: &str) -> bool {
    cell.contains('\\') && could_be_dumped(cell)
}

/// Whether an id or a field may have escapes. These often hold a path or an account, such as `FIRM\nancy` or
/// `\\nas\briefs`, so only what those lack is a sign.
pub fn may_be_in_value(cell: &str) -> bool {
    let doubles_a_backslash = cell.strip_prefix(r"\\").unwrap_or(cell).contains(r"\\");
    let ends_a_line = cell.ends_with(r"\r") || cell.ends_with(r"\n");
    (doubles_a_backslash || ends_a_line) && could_be_dumped(cell)
}

/// Whether the delimiter after the cell may be an escaped one.
pub fn may_be_cut(cell: &str) -> bool {
    cell.strip_suffix('\\').is_some_and(could_be_dumped)
}

/// A backslash that escapes nothing is kept. Line ends become line feeds, as in any other table.
pub fn unescaped(cell: &str, delimiter: u8) -> String {
    if cell == "\\N" {
        return String::new();
    }
    let meaning = |next: char| match next {
        '"' | '\n' => Some(next),
        _ if next == char::from(delimiter) => Some(next),
        _ => escaped(next),
    };
    let (mut text, mut characters) = (String::with_capacity(cell.len()), cell.chars().peekable());
    while let Some(character) = characters.next() {
        let meant = characters.peek().copied().filter(|_| character == '\\').and_then(meaning);
        if meant.is_some() {
            characters.next();
        }
        text.push(meant.unwrap_or(character));
    }
    text.replace("\r\n", "\n").replace('\r', "\n")
}
