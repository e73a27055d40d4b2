//! Which angle brackets begin tags, and what each element does to the text around it.
//!
//! A browser hides whatever stands between `<` and `>`. Filings put words there, as in `<clerk@example.org>` or
//! `<name withheld>`, and often leave them unescaped. Those must stay searchable.

use std::collections::HashSet;

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// It may stand within a word.
    Inline,
    /// It parts words, but no sentence. Elements that are not known do this too.
    Words,
    LineBreak,
    Paragraph,
    /// A paragraph that keeps its spaces and line ends.
    Preformatted,
    /// The place where a page of the printed report begins.
    PageMark,
    /// Raised text, which is mostly a footnote's number.
    Raised,
    Hidden,
}

impl Role {
    /// HTML's elements, and those of the Caselaw Access Project's and CourtListener's XML. The name is in lower case.
    pub fn of(name: &str) -> Option<Self> {
        Some(match name {
            "a" | "abbr" | "acronym" | "b" | "bdi" | "big" | "cite" | "code" | "dfn" | "em" | "font"
            | "i" | "kbd" | "mark" | "nobr" | "s" | "samp" | "small" | "span" | "strong" | "sub" | "tt"
            | "u" | "var" | "wbr" => Self::Inline,
            "bold" | "emphasis" | "extracted-citation" | "italic" | "underline" => Self::Inline,
            "col" | "img" | "input" | "link" | "meta" | "td" | "th" => Self::Words,
            "br" => Self::LineBreak,
            "article" | "aside" | "blockquote" | "body" | "caption" | "center" | "dd" | "div" | "dl"
            | "dt" | "figcaption" | "footer" | "h1" | "h2" | "h3" | "h4" | "h5" | "h6" | "header" | "hr"
            | "html" | "li" | "main" | "nav" | "ol" | "p" | "section" | "table" | "title" | "tr" | "ul"
            | "attorneys" | "author" | "block_quote" | "decisiondate" | "docketnumber" | "footnote"
            | "footnote_body" | "heading" | "headnotes" | "judges" | "opinion" | "otherdate" | "para"
            | "paragraph" | "parties" | "summary" | "syllabus" => Self::Paragraph,
            "pre" => Self::Preformatted,
            "page-number" | "page_number" => Self::PageMark,
            "sup" | "footnotemark" | "footnote_reference" => Self::Raised,
            "script" | "style" => Self::Hidden,
            _ => return None,
        })
    }
}

pub struct Tags<'a> {
    text: &'a str,
    /// The names that have an end tag somewhere, in lower case.
    closed: HashSet<String>,
    last_comment_end: usize,
}

impl<'a> Tags<'a> {
    pub fn of(text: &'a str) -> Self {
        let end_tags = text.split('<').skip(1).filter_map(|rest| rest.strip_prefix('/')?.split_once('>'));
        let closed = end_tags.map(|(name, _)| name.trim_end().to_ascii_lowercase()).collect();
        let last_comment_end = text.contains("<!--").then(|| text.rfind("-->")).flatten().unwrap_or(0);
        Self { text, closed, last_comment_end }
    }

    pub fn first(&self) -> Option<&'a str> {
        self.text.match_indices('<').find_map(|(at, _)| self.at(at))
    }

    /// The tag that begins at this byte, if one does. It never looks past the next `<`.
    pub fn at(&self, at: usize) -> Option<&'a str> {
        let rest = self.text[at..].strip_prefix('<')?.split('<').next()?;
        if rest.starts_with("!--") {
            return (at < self.last_comment_end).then_some("<!--");
        }
        let mut is_quoted = false;
        let length = rest.bytes().position(|byte| {
            is_quoted ^= byte == b'"';
            byte == b'>' && !is_quoted
        })?;
        self.is_tag(&rest[..length]).then(|| &self.text[at..at + length + 2])
    }

    fn is_tag(&self, inside: &str) -> bool {
        let name = inside
            .split(char::is_whitespace)
            .next()
            .unwrap_or_default()
            .trim_matches('/')
            .to_ascii_lowercase();
        if ["!doctype", "![if", "![endif]"].contains(&&*name) || name.starts_with("?xml") {
            return true;
        }
        let is_name = name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || "-_:.".contains(it));
        // As in `if a<b and c>d`.
        let is_prose = !inside.contains('=') && inside.trim_end_matches('/').split_whitespace().count() > 2;
        let is_known = Role::of(&name).is_some_and(|role| role != Role::Hidden);
        // The address `<example.org/>` is no empty element.
        let is_marked = (inside.ends_with('/') && !name.contains('.')) || inside.contains("=\"");
        is_name && !is_prose && (is_known || is_marked || self.closed.contains(&name))
    }

    /// The text as HTML, with `&lt;` for each `<` that begins no tag, and without XML's marks for character data.
    pub fn with_other_brackets_escaped(&self) -> String {
        let mut html = String::with_capacity(self.text.len());
        let mut copied = 0;
        for (at, _) in self.text.match_indices('<').filter(|&(at, _)| self.at(at).is_none()) {
            html.extend([&self.text[copied..at], "&lt;"]);
            copied = at + 1;
        }
        html.push_str(&self.text[copied..]);
        if self.text.contains("<![CDATA[") {
            html.replace("&lt;![CDATA[", "").replace("]]>", "")
        } else {
            html
        }
    }
}
