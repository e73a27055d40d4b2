//! Which elements a selector of CSS may reach.
//!
//! Only names, ids, classes, the names of attributes and ancestry are compared. Any other condition may hold.

use std::collections::HashSet;

use cssparser::Token;

/// A browser supplies these where a page leaves their tags out.
const IMPLIED: [&str; 4] = ["body", "html", "tbody", "tr"];
/// Any selector may reach an element with more ancestors. It keeps the cost of a page in step with its length.
const MAX_ANCESTORS: usize = 64;

/// What an element has or must have: `name`, `[attribute`, `.class` and `#id`, in lower case. An element's are sorted.
pub type Keys = Vec<String>;

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    None,
    Possible,
    Sure,
}

#[derive(Default, PartialEq)]
pub struct Selector {
    subject: Keys,
    /// The outermost first.
    ancestors: Vec<Keys>,
    /// It has no other condition.
    is_whole: bool,
    /// It styles something beside the element's text, as `::after` does.
    pub is_beside_text: bool,
}

impl Selector {
    pub fn parse(tokens: &[Token]) -> Option<Self> {
        let joins = |token: &Token| matches!(token, Token::WhiteSpace(_) | Token::Delim('>' | '+' | '~'));
        let mut selector = Self { is_whole: true, ..Self::default() };
        for run in tokens.chunk_by(|one, next| joins(one) == joins(next)) {
            if !joins(&run[0]) {
                selector.add_compound(run);
            } else if let Some(sign) = run.iter().find(|it| matches!(it, Token::Delim(_))) {
                selector.is_whole = false;
                selector.ancestors.pop_if(|_| *sign != Token::Delim('>'));
            }
        }
        selector.subject = selector.ancestors.pop()?;
        let written = selector.ancestors.len();
        selector.ancestors.retain(|keys| keys.first().is_some_and(|key| !IMPLIED.contains(&&**key)));
        selector.is_whole &= selector.ancestors.len() == written;
        Some(selector)
    }

    fn add_compound(&mut self, tokens: &[Token]) {
        let mut keys = Keys::new();
        for end in 1..=tokens.len() {
            match &tokens[..end] {
                [Token::Ident(name)] => keys.push(name.to_string()),
                [.., Token::Delim('.'), Token::Ident(class)] => keys.push(format!(".{class}")),
                [.., Token::IDHash(id)] => keys.push(format!("#{id}")),
                [.., Token::Delim('.' | '*')] => {}
                other => {
                    self.is_whole = false;
                    self.is_beside_text |= is_beside_text(other);
                    match other {
                        [.., Token::SquareBracketBlock, Token::Ident(name)] => keys.push(format!("[{name}")),
                        // What came before was a namespace.
                        [.., Token::Delim('|')] => keys.clear(),
                        _ => {}
                    }
                }
            }
        }
        self.ancestors.push(keys.iter().map(|key| key.to_lowercase()).collect());
    }

    /// One that every element has that it reaches, or `*`.
    pub fn key(&self) -> &str {
        self.subject.last().map_or("*", |key| key)
    }

    /// The `ancestors` of the element come with the outermost first, if they are sure. `on_page` has every element's keys.
    pub fn reach<'a>(
        &self,
        own: &Keys,
        ancestors: Option<impl ExactSizeIterator<Item = &'a Keys>>,
        on_page: &HashSet<String>,
    ) -> Reach {
        let fits = |wanted: &Keys, keys: &Keys| wanted.iter().all(|key| keys.binary_search(key).is_ok());
        let ancestors = ancestors.filter(|it| it.len() <= MAX_ANCESTORS);
        let are_unknown = ancestors.is_none();
        let mut ancestors = ancestors.into_iter().flatten();
        if !fits(&self.subject, own) || self.ancestors.iter().flatten().any(|key| !on_page.contains(key)) {
            Reach::None
        } else if are_unknown && !self.ancestors.is_empty() {
            Reach::Possible
        } else if !self.ancestors.iter().all(|wanted| ancestors.any(|keys| fits(wanted, keys))) {
            Reach::None
        } else if self.is_whole {
            Reach::Sure
        } else {
            Reach::Possible
        }
    }
}

fn is_beside_text(tokens: &[Token]) -> bool {
    let [rest @ .., Token::Colon, Token::Ident(part)] = tokens else { return false };
    let part = part.to_lowercase();
    ["before", "after"].contains(&&*part)
        || (rest.last() == Some(&Token::Colon) && !part.starts_with("first-"))
}
