//! The backslashes of a database's dump, as PostgreSQL's `COPY` and `mysql -B` write them.

const NO_VALUE: &str = r"\N";

/// The character that an escape stands for, and the escape's length. `rest` begins with its backslash.
fn escape(rest: &str, delimiter: u8) -> Option<(char, usize)> {
    let character = match *rest.as_bytes().get(1)? {
        b'n' => '\n',
        b'r' => '\r',
        b't' => '\t',
        b'b' => '\x08',
        b'v' => '\x0b',
        b'f' => '\x0c',
        b'0' => '\0',
        // JSON's escape, as scripts leave it in a cell. Some characters take two.
        b'u' => {
            let read =
                |length| Some((serde_json::from_str(&format!("\"{}\"", rest.get(..length)?)).ok()?, length));
            return read(6).or_else(|| read(12));
        }
        byte if byte == delimiter || b"\\\"'\n".contains(&byte) => byte.into(),
        _ => return None,
    };
    Some((character, 2))
}

/// Whether the cell would be another one in a dump. `FIRM\nancy` is both an account and a dump's two lines, so only
/// the user can say which is meant. A backslash before a double quote is a matter for `--quotes`.
pub fn may_be_in(cell: &str, delimiter: u8) -> bool {
    let mut escapes = cell.match_indices('\\').filter_map(|(at, _)| escape(&cell[at..], delimiter));
    cell == NO_VALUE || escapes.any(|(character, _)| character != '"')
}

/// A backslash that escapes nothing is kept. Line ends become line feeds, as in any other table.
pub fn unescaped(cell: &str, delimiter: u8) -> String {
    if cell == NO_VALUE {
        return String::new();
    }
    let mut text = String::with_capacity(cell.len());
    let mut rest = cell;
    while let Some(at) = rest.find('\\') {
        let (character, length) = escape(&rest[at..], delimiter).unwrap_or(('\\', 1));
        text.push_str(&rest[..at]);
        text.push(character);
        rest = &rest[at + length..];
    }
    text.push_str(rest);
    text.replace("\r\n", "\n").replace('\r', "\n")
}
