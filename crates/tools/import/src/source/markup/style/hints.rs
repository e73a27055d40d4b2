//! The styles that an element has without CSS, from HTML's old attributes. They are written as CSS.

use scraper::ElementRef;

/// A browser or a word processor does not show their text, or may not.
const UNSHOWN: &str = "audio canvas datalist iframe meter noembed noframes noscript object progress select template video \
    svg mphantom text:deletion text:hidden-text w:del w:deltext w:movefrom";
/// The elements on which a browser heeds `bgcolor` and `background`.
const WITH_GROUND: &str = "body col colgroup marquee table tbody td tfoot th thead tr";
/// They hide what lies under them, with no background.
const OPAQUE: &str = "button canvas embed hr iframe img input object select svg textarea video";

fn is_among(name: &str, names: &str) -> bool {
    names.split(' ').any(|it| it == name)
}

pub fn is_opaque(name: &str) -> bool {
    is_among(name, OPAQUE)
}

/// Whether a browser may show none of its text.
pub fn is_unshown(name: &str) -> bool {
    is_among(name, UNSHOWN) || ["dialog", "script", "style"].contains(&name)
}

/// What hides the element's text whatever its style is, if anything does.
pub fn hiding(element: ElementRef) -> Option<String> {
    let (name, has) = (element.value().name(), |attribute| element.attr(attribute).is_some());
    let is_formulas_source = name.starts_with("annotation") && element.value().name.ns.ends_with("MathML");
    // A closed one shows only its summary.
    let is_folded = || {
        let is_summary = |it: ElementRef| it.value().name() == "summary";
        let mut inner = element.children().filter(|it| !ElementRef::wrap(*it).is_some_and(is_summary));
        name == "details"
            && !has("open")
            && inner.any(|it| it.descendants().any(|it| super::tree::texts_of(it).next().is_some()))
    };
    if is_among(name, UNSHOWN) || is_formulas_source || is_folded() || (name == "dialog" && !has("open")) {
        Some(format!("<{name}>"))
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
        "a" if element.attr("href").is_some_and(|it| !it.trim().is_empty()) => {
            let of_body = element
                .ancestors()
                .filter_map(ElementRef::wrap)
                .find_map(|it| it.attr("link").filter(|_| it.value().name() == "body"));
            return format!("color: {}", colour(of_body.unwrap_or("#0000ee")));
        }
        "nobr" | "pre" => return "white-space: nowrap".into(),
        "body" => add("text", "color", colour),
        "font" => {
            add("color", "color", colour);
            add("face", "font-family", str::to_string);
            add("size", "font-size", |_| "medium".into());
        }
        "mark" => return "color: black; background: yellow".into(),
        _ => {}
    }
    if is_among(name, WITH_GROUND) {
        add("bgcolor", "background-color", colour);
        add("background", "background-image", |_| "url()".into());
    }
    css
}

/// An attribute may leave out the `#`.
pub fn colour(value: &str) -> String {
    let is_bare = value.len() == 6 && value.bytes().all(|it| it.is_ascii_hexdigit());
    if is_bare { format!("#{value}") } else { value.into() }
}
