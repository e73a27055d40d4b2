//! Which angle brackets begin tags, and what each element does to the text around it.
//!
//! A browser hides whatever stands between `<` and `>`. Filings put words there, as in `<clerk@example.org>` or
//! `<name withheld>`, and often leave them unescaped. Those must stay searchable.

use std::collections::HashMap;

use super::style::is_unshown;

/// How far a tag may go on after a `<` in one of its values. This keeps the cost of a text in step with its length.
const MAX_BYTES_AFTER_BRACKET: usize = 2 << 10;
/// The attributes that HTML lets stand without a value, now or once.
const BARE_ATTRIBUTES: &str = "align allowfullscreen alt async autofocus autoplay border center checked class \
    compact contenteditable controls crossorigin default defer disabled download hidden inert ismap itemscope \
    loop multiple muted nohref nomodule noresize noshade novalidate nowrap open playsinline popover readonly \
    required reversed sandbox scoped selected style";
/// Elements whose names begin no remark of two words, as `table` does in `<table omitted>`.
const NO_WORDS: &str = "br dd div dl dt h1 h2 h3 h4 h5 h6 hr li ol td th tr ul";

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// It may stand within a word.
    Inline,
    /// It parts words, but no sentence. Unknown elements within a paragraph do this too.
    Words,
    /// It parts even signs and numbers, as in `15` and `.25`.
    Cell,
    LineBreak,
    Paragraph,
    /// A paragraph that keeps its spaces and line ends.
    Preformatted,
    /// The place where a page of the printed report begins.
    PageMark,
    /// Raised text, which is mostly a footnote's number.
    Raised,
    /// A link within a page, or text that CSS may raise. It is a footnote's number if it is one and directly follows a word.
    MayBeMark,
    Hidden,
}

impl Role {
    /// HTML's elements, and those of the Caselaw Access Project's, CourtListener's and Word's XML. The name is in lower case.
    pub fn of(name: &str) -> Option<Self> {
        Some(match name {
            "a" | "abbr" | "acronym" | "b" | "bdi" | "big" | "cite" | "code" | "dfn" | "em" | "font"
            | "i" | "kbd" | "mark" | "nobr" | "s" | "samp" | "small" | "span" | "strong" | "sub" | "tt"
            | "u" | "var" | "wbr" => Self::Inline,
            "bdo" | "blink" | "data" | "del" | "ins" | "label" | "output" | "ruby" | "strike" | "time" => {
                Self::Inline
            }
            "bold" | "emphasis" | "extracted-citation" | "italic" | "underline" => Self::Inline,
            "col" | "img" | "input" | "link" | "meta" => Self::Words,
            "sentence" | "td" | "th" => Self::Cell,
            "w:tab" | "w:ptab" | "text:s" | "text:tab" => Self::Cell,
            "w:p" | "text:h" | "text:p" => Self::Paragraph,
            "w:br" | "w:cr" | "text:line-break" | "br" => Self::LineBreak,
            "article" | "aside" | "blockquote" | "body" | "caption" | "center" | "dd" | "div" | "dl"
            | "dt" | "figcaption" | "footer" | "h1" | "h2" | "h3" | "h4" | "h5" | "h6" | "header" | "hr"
            | "html" | "li" | "main" | "nav" | "ol" | "p" | "section" | "table" | "title" | "tr" | "ul"
            | "attorneys" | "author" | "block_quote" | "decisiondate" | "docketnumber" | "footnote"
            | "footnote_body" | "heading" | "headnotes" | "judges" | "opinion" | "otherdate" | "para"
            | "paragraph" | "parties" | "summary" | "syllabus" => Self::Paragraph,
            "pre" => Self::Preformatted,
            "page-number" | "page_number" => Self::PageMark,
            "su" | "sup" | "footnotemark" | "footnote_reference" => Self::Raised,
            "script" | "style" => Self::Hidden,
            // The Federal Register's emphasis, page breaks and calls of footnotes.
            "e" | "ftref" | "prtpage" => Self::Inline,
            // Word parts its runs anywhere, and keeps properties, bookmarks and fields between them.
            _ if ["w:", "w14:", "text:"].iter().any(|it| name.starts_with(it)) => Self::Inline,
            "ix:nonfraction" => Self::Inline,
            _ => return None,
        })
    }
}

pub struct Tags<'a> {
    text: &'a str,
    /// The names that have an end tag somewhere, in lower case, each with how many more ends than starts it has.
    closed: HashMap<String, isize>,
    last_comment_end: usize,
}

impl<'a> Tags<'a> {
    pub fn of(text: &'a str) -> Self {
        let end_tags = text.split('<').skip(1).filter_map(|rest| rest.strip_prefix('/')?.split_once('>'));
        let mut closed = HashMap::new();
        end_tags.for_each(|(name, _)| *closed.entry(name.trim_end().to_ascii_lowercase()).or_default() += 1);
        for name in text.split('<').skip(1).filter_map(|rest| rest.split([' ', '\t', '\r', '\n', '>']).next())
        {
            closed.entry(name.to_ascii_lowercase()).and_modify(|ends| *ends -= 1);
        }
        let last_comment_end = text.contains("<!--").then(|| text.rfind("-->")).flatten().unwrap_or(0);
        Self { text, closed, last_comment_end }
    }

    pub fn first(&self) -> Option<&'a str> {
        self.text.match_indices('<').find_map(|(at, _)| self.at(at))
    }

    /// The tag that begins at this byte, if one does.
    pub fn at(&self, at: usize) -> Option<&'a str> {
        let rest = self.text[at..].strip_prefix('<')?;
        if rest.starts_with("!--") {
            return (at < self.last_comment_end).then_some("<!--");
        }
        let length = length_of_tag(rest.as_bytes())?;
        self.is_tag(&rest[..length]).then(|| &self.text[at..at + length + 2])
    }

    /// What may be the start of a script, a comment or the like that never ends, and all that a browser would then hide.
    pub fn unclosed_hider(&self) -> Option<(&'a str, &'a str)> {
        let (mut tag_end, mut is_in_script) = (0, false);
        self.text.match_indices('<').find_map(|(at, _)| {
            if at < tag_end {
                return None;
            } else if let Some(tag) = self.at(at) {
                let comment = (tag == "<!--").then(|| self.text[at..].find("-->")).flatten();
                tag_end = at + comment.unwrap_or(tag.len());
                let name = tag.split(|it: char| !it.is_alphanumeric()).find(|it| !it.is_empty());
                if name.is_some_and(|it| Role::of(&it.to_ascii_lowercase()) == Some(Role::Hidden)) {
                    is_in_script = !tag.starts_with("</") && !tag.ends_with("/>");
                }
                return None;
            } else if self.text[at..].starts_with("<!--") && !is_in_script {
                return Some(self.text[at..].split_at("<!--".len()));
            }
            let end = at + 1 + length_of_tag(&self.text.as_bytes()[at + 1..])?;
            let inside = &self.text[at + 1..end];
            let mut words = inside.split(char::is_whitespace);
            let hides = is_unshown(&words.next()?.to_ascii_lowercase())
                && (inside.contains('=') || !words.any(|it| !it.is_empty() && is_word(it)));
            hides.then(|| (&self.text[at..=end], &self.text[end + 1..]))
        })
    }

    fn is_tag(&self, inside: &str) -> bool {
        let name = inside
            .split(char::is_whitespace)
            .next()
            .unwrap_or_default()
            .trim_matches('/')
            .to_ascii_lowercase();
        let is_instruction = name.starts_with("?xml")
            || (name.starts_with('?') && inside.ends_with('?') && name.contains(char::is_alphabetic));
        if is_instruction
            || ["!doctype", "![if", "![endif]", "!entity", "!element", "!attlist"].contains(&&*name)
        {
            return true;
        }
        let is_name = name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || "-_:.".contains(it));
        // As in `if a<b and c>d` or `<table omitted>`, unless an end tag is left over for it.
        let words = inside.trim_end_matches('/').split_whitespace().count();
        let is_prose = !inside.contains('=')
            && (words > 2 || NO_WORDS.split(' ').all(|it| it != name))
            && inside.trim_end_matches('/').split_whitespace().skip(1).any(is_word)
            && self.closed.get(&name).is_none_or(|&spare_ends| spare_ends < 0);
        let is_known = Role::of(&name).is_some_and(|role| role != Role::Hidden);
        // The address `<example.org/>` is no empty element.
        let is_marked =
            (inside.ends_with('/') && !name.contains('.')) || inside.contains("=\"") || inside.contains("='");
        is_name && !is_prose && (is_known || is_marked || self.closed.contains_key(&name))
    }

    /// The text as HTML, with `&lt;` for each `<` that begins no tag, and without XML's marks for character data.
    pub fn with_other_brackets_escaped(&self) -> String {
        let mut html = String::with_capacity(self.text.len());
        let (mut copied, mut tag_end) = (0, 0);
        for (at, _) in self.text.match_indices('<') {
            if at < tag_end {
                continue;
            } else if let Some(tag) = self.at(at) {
                tag_end = at + tag.len();
            } else {
                html.extend([&self.text[copied..at], "&lt;"]);
                copied = at + 1;
            }
        }
        html.push_str(&self.text[copied..]);
        if self.text.contains("<![CDATA[") {
            html.replace("&lt;![CDATA[", "").replace("]]>", "")
        } else {
            html
        }
    }
}

fn is_word(word: &str) -> bool {
    !word.starts_with("data-") && !BARE_ATTRIBUTES.split(' ').any(|it| it.eq_ignore_ascii_case(word))
}

/// How many bytes stand before the `>` that ends a tag. As in HTML, a quote counts only at the start of a value.
fn length_of_tag(rest: &[u8]) -> Option<usize> {
    let next_bracket = rest.iter().position(|&byte| byte == b'<').unwrap_or(rest.len());
    let rest = &rest[..rest.len().min(next_bracket + MAX_BYTES_AFTER_BRACKET)];
    let (mut at, mut begins_value, mut is_in_bare_value) = (0, false, false);
    loop {
        let byte = *rest.get(at)?;
        match byte {
            b'>' => return Some(at),
            b'<' => return None,
            // A quote that is never closed is left to the tokenizer, which refuses its tag.
            b'"' | b'\'' if begins_value => {
                at += rest[at + 1..].iter().position(|&it| it == byte).map_or(0, |it| it + 1)
            }
            _ => is_in_bare_value = (begins_value || is_in_bare_value) && !byte.is_ascii_whitespace(),
        }
        begins_value = (byte == b'=' && !is_in_bare_value) || (begins_value && byte.is_ascii_whitespace());
        at += 1;
    }
}
