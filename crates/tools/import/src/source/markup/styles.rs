//! What a page's own CSS may do to the text of an element.
//!
//! Nothing here works out which rule wins. A rule is taken to reach every element with the id, class, name or attribute
//! that its selector ends in, so an effect is sometimes supposed where a browser shows none, and never the reverse.

use std::collections::HashMap;

use cssparser::{ParseError, Parser, Token};
use html5gum::StartTag;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Effects {
    pub hides: bool,
    pub raises: bool,
    pub strikes: bool,
}

impl Effects {
    fn with(self, other: Self) -> Self {
        Self {
            hides: self.hides || other.hides,
            raises: self.raises || other.raises,
            strikes: self.strikes || other.strikes,
        }
    }

    /// `values` has the words of each property's value, in lower case.
    fn of(values: &HashMap<String, Vec<String>>) -> Self {
        let words = |property: &str| values.get(property).into_iter().flatten().map(String::as_str);
        let has = |property, wanted: &[&str]| words(property).any(|word| wanted.contains(&word));
        let ink = words("color").next().unwrap_or("black");
        Self {
            hides: has("display", &["none"])
                || has("visibility", &["hidden", "collapse"])
                || has("content-visibility", &["hidden"])
                || has("mso-hide", &["all"])
                || has("opacity", &["0"])
                || has("font-size", &["0"])
                || ink == "transparent"
                || has("background", &[ink])
                || has("background-color", &[ink]),
            raises: has("vertical-align", &["super"]),
            strikes: has("text-decoration", &["line-through"])
                || has("text-decoration-line", &["line-through"]),
        }
    }
}

/// By `#id`, `.class`, `name`, `[attribute` or `*`, in lower case.
#[derive(Default)]
pub struct Styles(HashMap<String, Effects>);

impl Styles {
    pub fn add_sheet(&mut self, css: &str) {
        self.read_block(&mut Parser::new(css));
    }

    pub fn of(&self, name: &str, tag: &StartTag<()>) -> Effects {
        let value =
            |name: &str| Some(String::from_utf8_lossy(tag.attributes.get(name.as_bytes())?).to_lowercase());
        let mut own =
            value("style").map(|css| Self::default().read_block(&mut Parser::new(&css))).unwrap_or_default();
        own.hides |= value("hidden").is_some();
        if self.0.is_empty() {
            return own;
        }
        let mut keys = vec!["*".into(), name.into()];
        keys.extend(value("id").map(|id| format!("#{id}")));
        keys.extend(value("class").unwrap_or_default().split_whitespace().map(|class| format!(".{class}")));
        keys.extend(tag.attributes.keys().map(|name| format!("[{}", String::from_utf8_lossy(name))));
        keys.iter().filter_map(|key| self.0.get(key).copied()).fold(own, Effects::with)
    }

    /// Notes the block's rules, and returns the effects of its own declarations.
    fn read_block(&mut self, css: &mut Parser) -> Effects {
        let (mut tokens, mut values, mut nested) = (Vec::new(), HashMap::new(), Effects::default());
        loop {
            match css.next_including_whitespace().cloned() {
                Ok(Token::CurlyBracketBlock) if is_for_print(&tokens) => tokens.clear(),
                Ok(Token::CurlyBracketBlock) => {
                    let effects = css.parse_nested_block(|css| Ok::<_, ParseError<()>>(self.read_block(css)));
                    let effects = effects.unwrap_or_default();
                    if matches!(tokens[..], [Token::AtKeyword(_), ..]) {
                        nested = nested.with(effects);
                    } else if effects != Effects::default() {
                        for key in tokens.split(|token| *token == Token::Comma).filter_map(key_of) {
                            self.0.entry(key).and_modify(|it| *it = it.with(effects)).or_insert(effects);
                        }
                    }
                    tokens.clear();
                }
                Ok(Token::SquareBracketBlock) => {
                    tokens.push(Token::SquareBracketBlock);
                    // It fails if more follows the attribute's name, which is all that is wanted.
                    let _ = css.parse_nested_block(|css| {
                        tokens.extend(css.next().cloned());
                        Ok::<_, ParseError<()>>(())
                    });
                }
                end @ (Ok(Token::Semicolon) | Err(_)) => {
                    if let [Token::Ident(property), value @ ..] = &tokens[..] {
                        let words: &mut Vec<_> = values.entry(property.to_lowercase()).or_default();
                        words.extend(value.iter().filter_map(word_of));
                    }
                    if end.is_err() {
                        return nested.with(Effects::of(&values));
                    }
                    tokens.clear();
                }
                Ok(Token::WhiteSpace(_) | Token::CDO | Token::CDC) if tokens.is_empty() => {}
                Ok(token) => tokens.push(token),
            }
        }
    }
}

fn is_for_print(prelude: &[Token]) -> bool {
    matches!(prelude, [Token::AtKeyword(_), query @ ..] if query.iter().filter_map(word_of).eq(["print"]))
}

fn word_of(token: &Token) -> Option<String> {
    Some(match token {
        Token::Hash(color) if ["000", "000000"].contains(&&**color) => "black".into(),
        Token::Ident(word) | Token::Hash(word) | Token::IDHash(word) => word.to_lowercase(),
        Token::Number { value, .. }
        | Token::Dimension { value, .. }
        | Token::Percentage { unit_value: value, .. } => value.to_string(),
        _ => return None,
    })
}

/// The rarest thing that an element must have for the selector to reach it. Nothing if it reaches no text of the page.
fn key_of(selector: &[Token]) -> Option<String> {
    let is_combinator = |token: &Token| matches!(token, Token::WhiteSpace(_) | Token::Delim('>' | '+' | '~'));
    let subject = selector.rsplit(is_combinator).find(|compound| !compound.is_empty())?;
    let mut keys = vec![(0, "*".into())];
    for end in 1..=subject.len() {
        keys.push(match &subject[..end] {
            [.., Token::Colon, Token::Colon] => return None,
            [.., Token::Colon, Token::Ident(part)] if ["before", "after"].contains(&&**part) => return None,
            [.., Token::SquareBracketBlock, Token::Ident(attribute)] => (1, format!("[{attribute}")),
            [Token::Ident(name)] => (2, name.to_string()),
            [.., Token::Delim('.'), Token::Ident(class)] => (3, format!(".{class}")),
            [.., Token::IDHash(id)] => (4, format!("#{id}")),
            _ => continue,
        });
    }
    keys.into_iter().max().map(|(_, key)| key.to_lowercase())
}
