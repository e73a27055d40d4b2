//! The styles that an element has without CSS, from HTML's old attributes and Word's XML. They are written as CSS.

use scraper::ElementRef;

/// A browser does not show their text.
const UNSHOWN: &str = "audio canvas datalist iframe meter noembed noframes noscript object progress select template video w:del w:movefrom";
/// The elements on which a browser heeds `bgcolor` and `background`.
const WITH_GROUND: &str = "body marquee table tbody td tfoot th thead tr";
/// They hide what lies under them, with no background.
const OPAQUE: &str = "button canvas embed hr iframe img input object select svg textarea video";

fn is_among(name: &str, names: &str) -> bool {
    names.split(' ').any(|it| it == name)
}

pub fn is_opaque(name: &str) -> bool {
    is_among(name, OPAQUE)
}

/// What hides the element's text whatever its style is, if anything does.
pub fn hiding(element: ElementRef) -> Option<String> {
    let (name, has) = (element.value().name(), |attribute| element.attr(attribute).is_some());
    let is_drawn = name == "text" && element.value().name.ns.ends_with("svg");
    if is_among(name, UNSHOWN) || (name == "dialog" && !has("open")) {
        Some(format!("<{name}>"))
    } else if is_drawn {
        Some("<svg>".into())
    } else {
        ["hidden", "popover"].into_iter().find(|it| has(it)).map(String::from)
    }
}

pub fn hints(element: ElementRef) -> String {
    let name = element.value().name();
    let mut css = String::new();
    let mut add = |attribute, property, written: fn(&str) -> String| {
        if let Some(value) = element.attr(attribute).map(str::trim).filter(|it| !it.is_empty()) {
            css += &format!("{property}: {};", written(value));
        }
    };
    match name {
        "a" => add("href", "color", |_| "#0000ee".into()),
        "body" => add("text", "color", colour),
        "font" => {
            add("color", "color", colour);
            add("face", "font-family", str::to_string);
            add("size", "font-size", |_| "medium".into());
        }
        "w:p" | "w:r" | "w:tc" => return word_properties(element),
        "mark" => return "color: black; background: yellow".into(),
        _ => {}
    }
    if is_among(name, WITH_GROUND) {
        add("bgcolor", "background", colour);
        add("background", "background-image", |_| "url()".into());
    }
    css
}

/// An attribute may leave out the `#`.
fn colour(value: &str) -> String {
    let is_bare = value.len() == 6 && value.bytes().all(|it| it.is_ascii_hexdigit());
    if is_bare { format!("#{value}") } else { value.into() }
}

/// Word keeps them in the first child of a paragraph, run or cell.
fn word_properties(element: ElementRef) -> String {
    let holder = element.child_elements().next().filter(|it| it.value().name().ends_with("pr"));
    let mut css = String::new();
    for property in holder.iter().flat_map(|it| it.child_elements()) {
        let attribute = |name| property.attr(name).unwrap_or_default();
        let value = attribute("w:val");
        css += &match property.value().name() {
            "w:shd" if value == "solid" => {
                format!("background: {};", colour(&attribute("w:color").replace("auto", "black")))
            }
            "w:shd" => format!("background: {};", colour(attribute("w:fill"))),
            "w:sz" => format!("font-size: {}pt;", value.parse().unwrap_or(0.0) / 2.0),
            _ if ["0", "false", "off"].contains(&value) => continue,
            "w:vanish" => "display: none;".into(),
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
