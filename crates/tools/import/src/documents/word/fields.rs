//! The fields that draw something and keep no result, such as a form's chosen word and its ticked box.

use roxmltree::Node;

use super::{attribute, child, is_on, name, styles::Look, value};
use crate::source::markup::Font;

/// These draw nothing, or only a page's number.
const SILENT: &str =
    "ADDIN ADVANCE ASK FORMTEXT NEXT NEXTIF NUMPAGES PAGE PRINT PRIVATE RD SECTIONPAGES SET SKIPIF TA TC XE";

#[derive(Default)]
pub struct Field<'a, 'i> {
    pub code: String,
    /// A form's choices and values.
    pub data: Option<Node<'a, 'i>>,
    /// Its code has ended.
    pub is_separated: bool,
    pub has_result: bool,
    /// That of a part of its code which is not shown. A button draws its words as its code has them.
    pub unshown: Option<Look>,
}

/// The numbers that `AUTONUM` and `AUTONUMLGL` give. They are known only while all are of one kind, on one level of headings.
#[derive(Default)]
pub struct Counts {
    first: Option<(String, Option<String>)>,
    last: i32,
    is_lost: bool,
}

impl Counts {
    fn next(&mut self, kind: String, paragraph: Node) -> Option<i32> {
        let style = child(paragraph, "pPr").and_then(|it| value(it, "pStyle")).map(str::to_lowercase);
        let own = (kind, style.filter(|it| it.starts_with("heading")));
        self.is_lost |= *self.first.get_or_insert_with(|| own.clone()) != own;
        self.last += 1;
        (!self.is_lost).then_some(self.last)
    }
}

impl Field<'_, '_> {
    /// What it draws in place of a result. Nothing, if that is not known.
    pub fn drawn(&self, counts: &mut Counts, paragraph: Node) -> Option<String> {
        let (kind, rest) = self.code.trim().split_once(char::is_whitespace).unwrap_or((self.code.trim(), ""));
        let (kind, rest) = (kind.to_uppercase(), rest.trim());
        let data = |wanted| child(self.data?, wanted);
        match &*kind {
            _ if self.has_result => Some(String::new()),
            "FORMDROPDOWN" => {
                let list = data("ddList")?;
                let chosen =
                    value(list, "result").or_else(|| value(list, "default")).map_or(Ok(0), str::parse);
                let entry = list.children().filter(|it| name(*it) == "listEntry").nth(chosen.ok()?)?;
                attribute(entry, "val").map(String::from)
            }
            "FORMCHECKBOX" => {
                let state = ["checked", "default"].into_iter().find_map(|it| child(data("checkBox")?, it));
                Some(if state.is_some_and(is_on) { "☒" } else { "☐" }.into())
            }
            "SYMBOL" => symbol(rest),
            "MACROBUTTON" | "GOTOBUTTON" => Some(rest.split_once(' ').map_or("", |it| it.1).trim().into()),
            // Their switches choose levels and numerals.
            "AUTONUM" | "AUTONUMLGL" if ["", "\\* arabic"].contains(&&*rest.to_lowercase()) => {
                Some(format!("{}.", counts.next(kind, paragraph)?))
            }
            "AUTONUM" | "AUTONUMLGL" | "AUTONUMOUT" | "LISTNUM" | "EQ" => None,
            "SEQ" if rest.contains("\\h") => Some(String::new()),
            _ => (self.is_separated || kind.is_empty() || SILENT.split(' ').any(|it| it == kind))
                .then(String::new),
        }
    }
}

/// Its code is like `167 \f "Times New Roman"`.
fn symbol(code: &str) -> Option<String> {
    let code = code.to_lowercase();
    let written = code.split([' ', '\\']).next()?;
    let number = written.strip_prefix("0x").map_or_else(|| written.parse(), |it| u32::from_str_radix(it, 16));
    let sign = char::from_u32(number.ok()?).filter(|it| !it.is_control())?;
    let font = code.split_once("\\f").and_then(|it| it.1.split('\\').next()).unwrap_or_default();
    Font::named(font.trim().trim_matches('"')).drawn(&sign.to_string())
}
