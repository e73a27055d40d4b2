//! The table of reporters, codes and the words of their names.
//!
//! Each line of `names.txt` has the spellings of one name. `scripts/citation_names.py` makes that file.

use std::sync::LazyLock;

use foldhash::{HashMap, HashSet};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Book {
    Reporter,
    /// A reporter that may be cited by a page or a paragraph alone, as in `Bankr. L. Rep. ¶ 67,049`.
    Unnumbered,
    Code,
}

pub(super) struct Name {
    pub book: Book,
    /// Each is folded words with spaces between them. The standard one is first.
    pub spellings: Vec<String>,
}

/// A word that the names of codes are made of, such as `Cal.` or `Penal`. A state's name may be several words.
pub(super) struct NameWord {
    pub is_state: bool,
    pub spellings: Vec<String>,
}

#[derive(Default)]
struct Table {
    names: Vec<Name>,
    /// A place in `names`, by each spelling and by its letters without the spaces.
    name_places: HashMap<String, usize>,
    words: Vec<NameWord>,
    word_places: HashMap<String, usize>,
    /// Every word of a code's or a state's name.
    vocabulary: HashSet<String>,
}

static TABLE: LazyLock<Table> = LazyLock::new(|| Table::read(include_str!("names.txt")));

impl Table {
    fn read(text: &str) -> Self {
        let mut table = Self::default();
        let mut section = "";
        for line in text.lines().filter(|line| !line.starts_with('#')) {
            if line.starts_with('[') {
                section = line;
                continue;
            }
            let spellings = Vec::from_iter(line.split(" | ").map(|name| crate::query_words(name).join(" ")));
            if !section.starts_with("[reporters") {
                table.vocabulary.extend(spellings.iter().flat_map(|name| name.split(' ')).map(String::from));
            }
            match section {
                "[reporters]" => table.add_name(Book::Reporter, spellings),
                "[reporters that need no volume]" => table.add_name(Book::Unnumbered, spellings),
                "[codes]" => table.add_name(Book::Code, spellings),
                "[states]" => table.add_word(true, spellings),
                "[words]" => table.add_word(false, spellings),
                _ => unreachable!("the table has no section {section}"),
            }
        }
        table
    }

    fn add_name(&mut self, book: Book, spellings: Vec<String>) {
        for spelling in &spellings {
            self.name_places.insert(spelling.clone(), self.names.len());
            self.name_places.entry(spelling.replace(' ', "")).or_insert(self.names.len());
        }
        self.names.push(Name { book, spellings });
    }

    fn add_word(&mut self, is_state: bool, spellings: Vec<String>) {
        self.word_places.extend(spellings.iter().map(|spelling| (spelling.clone(), self.words.len())));
        self.words.push(NameWord { is_state, spellings });
    }
}

/// The reporter or code with these folded words, or else one with their letters, however those are spaced.
pub(super) fn name(words: &str) -> Option<&'static Name> {
    let place = TABLE.name_places.get(words).or_else(|| TABLE.name_places.get(&words.replace(' ', "")))?;
    Some(&TABLE.names[*place])
}

pub(super) fn name_word(words: &str) -> Option<&'static NameWord> {
    TABLE.word_places.get(words).map(|&place| &TABLE.words[place])
}

pub(super) fn is_state(words: &str) -> bool {
    name_word(words).is_some_and(|word| word.is_state)
}

/// Whether some code or state has this word in its name.
pub(super) fn is_in_vocabulary(word: &str) -> bool {
    TABLE.vocabulary.contains(word)
}
