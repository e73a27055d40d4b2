//! The styles of Word's XML and of OpenDocument, an element's own and those that it names. They are written as CSS.

use std::collections::HashMap;

use scraper::ElementRef;

use super::hints::colour;

/// A style is based on at most so many others. This also ends a circle of them.
const MAX_BASES: usize = 16;
/// A pattern with so many percent of ink is as dark as a solid one.
const DENSE_PERCENT: u32 = 70;

#[derive(Default)]
struct Named {
    css: String,
    base: Option<String>,
}

/// A document's styles, by their names.
pub struct OfficeStyles(HashMap<String, Named>);

impl OfficeStyles {
    pub fn of(root: ElementRef) -> Self {
        let mut styles = HashMap::<String, Named>::new();
        for style in root.descendent_elements() {
            let (name, base, css): (_, _, fn(ElementRef) -> String) = match style.value().name() {
                "w:style" => (style.attr("w:styleid"), word_value(style, &["w:basedon"]), word_properties),
                "style:style" => {
                    (style.attr("style:name"), style.attr("style:parent-style-name"), open_properties)
                }
                _ => continue,
            };
            let named = styles.entry(name.unwrap_or_default().into()).or_default();
            named.css.extend(style.child_elements().map(css));
            named.base = base.map(String::from);
        }
        Self(styles)
    }

    pub fn css(&self, element: ElementRef) -> String {
        if ["w:p", "w:r", "w:tbl", "w:tc", "w:tr"].contains(&element.value().name()) {
            // Word keeps them in the first child.
            let holder = element.child_elements().next().filter(|it| it.value().name().ends_with("pr"));
            let name = holder.and_then(|it| word_value(it, &["w:pstyle", "w:rstyle", "w:tblstyle"]));
            return self.named(name) + &holder.map(word_properties).unwrap_or_default();
        }
        let name = element.attr("text:style-name").or(element.attr("table:style-name"));
        self.named(name) + open_display(element)
    }

    /// Its bases come first.
    fn named(&self, name: Option<&str>) -> String {
        let first = name.and_then(|it| self.0.get(it));
        let chain = std::iter::successors(first, |it| self.0.get(it.base.as_ref()?)).take(1 + MAX_BASES);
        Vec::from_iter(chain).iter().rev().map(|it| &*it.css).collect()
    }
}

/// That of the first child with one of these names.
fn word_value<'a>(parent: ElementRef<'a>, names: &[&str]) -> Option<&'a str> {
    parent.child_elements().find(|it| names.contains(&it.value().name()))?.attr("w:val")
}

fn word_properties(holder: ElementRef) -> String {
    let mut css = String::new();
    for property in holder.child_elements() {
        let attribute = |name| property.attr(name).unwrap_or_default();
        let value = attribute("w:val");
        let percent = value.strip_prefix("pct").and_then(|it| it.parse().ok());
        css += &match property.value().name() {
            "w:shd" if value == "solid" || percent >= Some(DENSE_PERCENT) => {
                format!("background: {};", colour(&attribute("w:color").replace("auto", "black")))
            }
            "w:shd" => format!("background: {};", colour(attribute("w:fill"))),
            "w:sz" => format!("font-size: {}pt;", value.parse().unwrap_or(0.0) / 2.0),
            "w:w" => format!("transform: scaleX({}%);", value.trim_end_matches('%')),
            "w14:textfill" if property.child_elements().any(|it| it.value().name() == "w14:nofill") => {
                "color: transparent;".into()
            }
            _ if ["0", "false", "off"].contains(&value) => continue,
            "w:hidden" | "w:vanish" => "display: none;".into(),
            "w:color" => format!("color: {};", colour(value)),
            "w:highlight" => format!("background: {};", value.replace("darkYellow", "olive")),
            "w:rfonts" if !attribute("w:ascii").is_empty() => {
                format!("font-family: {:?};", attribute("w:ascii"))
            }
            "w:vertalign" if value == "superscript" => "vertical-align: super;".into(),
            "w:strike" | "w:dstrike" => "text-decoration: line-through;".into(),
            _ => continue,
        };
    }
    css
}

/// OpenDocument takes these from CSS.
fn open_properties(holder: ElementRef) -> String {
    let declared = |property| Some(format!("{property}: {};", holder.attr(&format!("fo:{property}"))?));
    String::from_iter(["color", "background-color", "font-size"].into_iter().filter_map(declared))
        + open_display(holder)
}

fn open_display(element: ElementRef) -> &'static str {
    let is_hidden = matches!(element.attr("text:display"), Some("none" | "condition"))
        || element.child_elements().any(|it| it.value().name() == "text:hidden-paragraph");
    if is_hidden { "display: none;" } else { "" }
}
