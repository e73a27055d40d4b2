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

/// Whether free text has `\n` between two words. This is a narrower sign than [`may_be_in_prose`], for files that are
/// seldom dumps: it passes paths, accounts, and text that speaks of `\n`.
pub fn joins_words(cell: &str) -> bool {
    let joins = |word: &str| {
        let Some((before, after)) = word.split_once(r"\n") else { return false };
        let ends_word = before.ends_with(|last: char| last.is_alphanumeric() || ".,;:?!)]\"”".contains(last));
        ends_word
            && after.contains(char::is_alphanumeric)
            && !is_path(word)
            && !is_account(word, char::is_uppercase)
    };
    may_be_in_prose(cell) && cell.split_whitespace().any(joins)
}

/// Whether it begins with a drive or a server, or ends as a file's name does.
fn is_path(text: &str) -> bool {
    let start = text.split('\\').next().unwrap_or_default().trim_start_matches(['(', '"', '“']);
    let has_root = matches!(start.as_bytes(), [] | [b'.'] | [b'.', b'.'] | [b'A'..=b'Z' | b'a'..=b'z', b':']);
    let ending = text.trim_end_matches(|last: char| !last.is_alphanumeric()).rsplit_once('.');
    has_root || ending.is_some_and(|(_, it)| matches!(it.len(), 3 | 4) && it.chars().all(char::is_alphabetic))
}

/// Whether it is a domain whose letters are all `in_case`, and one name, as in `FIRM\nancy`.
fn is_account(text: &str, in_case: fn(char) -> bool) -> bool {
    let Some((domain, name)) = text.split_once('\\') else { return false };
    let mut letters = domain.chars().filter(|it| it.is_alphabetic()).peekable();
    letters.peek().is_some() && letters.all(in_case) && !text.contains(' ') && !name.contains('\\')
}

/// Whether what follows an escape begins anew, as in `Acme\nInc.`, and so makes no name with the escape's letter.
fn parts_a_value(cell: &str) -> bool {
    let parts = |rest: &str| match rest.as_bytes() {
        [b'n', b'0'..=b'9', ..] => true,
        [b'n' | b'r' | b't', ..] => rest[1..].starts_with(|next: char| next.is_uppercase() || next == ' '),
        _ => false,
    };
    let is_name =
        is_path(cell) || is_account(cell, char::is_uppercase) || is_account(cell, char::is_lowercase);
    cell.split('\\').skip(1).any(parts) && !is_name
}

/// Whether an id or a field may have escapes. These often hold a path or an account, such as `FIRM\nancy` or
/// `\\nas\briefs`, so only what those lack is a sign.
pub fn may_be_in_value(cell: &str) -> bool {
    if !cell.contains('\\') {
        return false;
    }
    let doubles_a_backslash = cell.strip_prefix(r"\\").unwrap_or(cell).contains(r"\\");
    let ends_a_line = cell.ends_with(r"\r") || cell.ends_with(r"\n");
    (doubles_a_backslash || ends_a_line || parts_a_value(cell)) && could_be_dumped(cell)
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
