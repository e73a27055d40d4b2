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
        '\\' => Some('\\'),
        _ => None,
    }
}

/// Whether a database could have written the cell with escapes. `C:\new` may be such a cell, and `C:\Users\tom` is not.
pub fn may_have_escapes(cell: &str) -> bool {
    if !cell.contains('\\') || cell.contains('\n') {
        return false;
    }
    let mut characters = cell.chars();
    while characters.any(|character| character == '\\') {
        if characters.next().and_then(escaped).is_none() {
            return false;
        }
    }
    true
}

/// A backslash that escapes nothing is kept. Line ends become line feeds, as in any other table.
pub fn unescaped(cell: &str) -> String {
    if cell == "\\N" {
        return String::new();
    }
    let (mut text, mut characters) = (String::with_capacity(cell.len()), cell.chars().peekable());
    while let Some(character) = characters.next() {
        let meant = characters.peek().copied().filter(|_| character == '\\').and_then(escaped);
        if meant.is_some() {
            characters.next();
        }
        text.push(meant.unwrap_or(character));
    }
    text.replace("\r\n", "\n").replace('\r', "\n")
}
