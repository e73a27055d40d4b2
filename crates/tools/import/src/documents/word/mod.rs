//! A Word file's text: its paragraphs, then its headers and footers, and then its notes.

mod body;
mod effects;
mod fields;
mod notes;
mod numbering;
mod numbers;
mod room;
mod shapes;
mod styles;
mod table_parts;
mod widths;

use std::io::{Cursor, Read};

use roxmltree::{Document as Xml, Node};
use zip::{ZipArchive, result::ZipError};

use self::{
    body::{Missing, Writer},
    numbering::Numbering,
    styles::{Look, Styles},
};
use super::{Document, Fault, Leniency, Places};

/// Thirty times the longest text, for its markup.
const MAX_PART_BYTES: u64 = 256 << 20;
/// A table within a table takes three levels.
const MAX_DEPTH: i32 = 150;

struct Package<'a>(ZipArchive<Cursor<&'a [u8]>>);

/// A link from one part of the file to another.
struct Link {
    id: String,
    /// Such as `styles`.
    kind: String,
    target: String,
}

impl Package<'_> {
    fn part(&mut self, name: &str) -> Result<Option<String>, Fault> {
        let damaged = |cause: &dyn std::fmt::Display| Fault::Damaged(format!("{name}: {cause}"));
        let mut text = String::new();
        match self.0.by_name(name) {
            Ok(part) => {
                part.take(MAX_PART_BYTES + 1).read_to_string(&mut text).map_err(|error| damaged(&error))?
            }
            Err(ZipError::FileNotFound) => return Ok(None),
            Err(error) => return Err(damaged(&error)),
        };
        match text.len() as u64 {
            ..=MAX_PART_BYTES => Ok(Some(text)),
            _ => Err(Fault::Unsupported(format!("it unpacks to over {MAX_PART_BYTES} bytes"))),
        }
    }

    /// Those of the whole file, if the name is empty.
    fn links(&mut self, part: &str) -> Result<Vec<Link>, Fault> {
        let (folder, name) = part.split_at(part.rfind('/').map_or(0, |slash| slash + 1));
        let Some(xml) = self.part(&format!("{folder}_rels/{name}.rels"))? else { return Ok(Vec::new()) };
        let link = |node: Node| {
            let (kind, target) = (node.attribute("Type")?.rsplit('/').next()?, node.attribute("Target")?);
            let target = target.strip_prefix('/').map_or_else(|| format!("{folder}{target}"), String::from);
            Some(Link { id: node.attribute("Id")?.into(), kind: kind.into(), target })
        };
        Ok(parse(&xml)?.root_element().children().filter_map(link).collect())
    }

    fn linked(&mut self, links: &[Link], is_wanted: impl Fn(&Link) -> bool) -> Result<String, Fault> {
        let Some(link) = links.iter().find(|link| is_wanted(link)) else { return Ok("<none/>".into()) };
        self.part(&link.target)?.ok_or_else(|| Fault::Damaged(format!("{} is missing", link.target)))
    }
}

fn parse(xml: &str) -> Result<Xml<'_>, Fault> {
    // The parser, too, takes stack for each level.
    let mut depth = 0;
    for tag in xml.split('<').skip(1).filter(|it| !it.starts_with(['?', '!'])) {
        let is_empty = tag.trim_end().ends_with("/>");
        depth += if tag.starts_with('/') { -1 } else { i32::from(!is_empty) };
        if depth > MAX_DEPTH {
            return Err(Fault::Unsupported(format!(
                "its parts are nested over {MAX_DEPTH} deep. Save it as PDF"
            )));
        }
    }
    Xml::parse(xml).map_err(|error| Fault::Damaged(format!("its XML is wrong at {}", error.pos())))
}

/// Word's two dialects have the same names in different namespaces, so those are not compared.
fn name<'a>(node: Node<'a, '_>) -> &'a str {
    node.tag_name().name()
}

fn child<'a, 'i>(node: Node<'a, 'i>, wanted: &str) -> Option<Node<'a, 'i>> {
    node.children().find(|child| name(*child) == wanted)
}

fn attribute<'a>(node: Node<'a, '_>, wanted: &str) -> Option<&'a str> {
    node.attributes().find(|it| it.name() == wanted).map(|it| it.value())
}

/// The `val` of a child.
fn value<'a>(node: Node<'a, '_>, wanted: &str) -> Option<&'a str> {
    attribute(child(node, wanted)?, "val")
}

fn is_on(switch: Node) -> bool {
    !matches!(attribute(switch, "val"), Some("0" | "false" | "off"))
}

pub fn read(bytes: &[u8], leniency: Leniency) -> Result<Document, Fault> {
    let mut package =
        Package(ZipArchive::new(Cursor::new(bytes)).map_err(|error| Fault::Damaged(error.to_string()))?);
    let main = package.links("")?.into_iter().find(|link| link.kind == "officeDocument");
    let main = main.map_or("word/document.xml".into(), |link| link.target);
    let (document, links) = (package.part(&main)?.ok_or(Fault::Unknown)?, package.links(&main)?);
    let document = parse(&document)?;
    let body = child(document.root_element(), "body").ok_or(Fault::Unknown)?;
    let mut part = |kind| package.linked(&links, |link| link.kind == kind);
    let parts =
        [part("styles")?, part("numbering")?, part("settings")?, part("footnotes")?, part("endnotes")?];
    let [styles, numbering, settings, footnotes, endnotes] = parts.each_ref().map(|xml| parse(xml));
    let (styles, numbering, settings, notes) = (styles?, numbering?, settings?, [footnotes?, endnotes?]);
    let margins =
        shown_margins(body, settings.root_element()).map(|id| package.linked(&links, |link| link.id == id));
    let margins = margins.collect::<Result<Vec<_>, _>>()?;
    let margins = margins.iter().map(|xml| parse(xml)).collect::<Result<Vec<_>, _>>()?;

    let styles = Styles::of(styles.root_element());
    let mut writer = Writer::new(&styles, Numbering::of(numbering.root_element()), body);
    writer.marks_blocks = leniency.as_draft;
    writer.blocks(body);
    margins.iter().for_each(|margin| writer.margin(margin.root_element()));
    writer.notes(notes.each_ref().map(Xml::root_element));

    let mut left_out = Vec::new();
    if writer.has_changes && !leniency.accept_changes {
        return Err(Fault::TrackedChanges);
    } else if writer.has_foreign_part {
        return Err(Fault::Unsupported(
            "it has another file pasted in whole. Open it in Word, and save it again".into(),
        ));
    }
    let places = |look| {
        Places::of("paragraph", writer.unread.iter().filter(|it| it.1 == look).map(|it| it.0).collect())
    };
    let gaps: [(_, fn(_) -> _, _); 3] = [
        (Look::Covered, Fault::Covered, "covered"),
        (Look::Cramped, Fault::Cramped, "cramped"),
        (Look::Styled, Fault::Styled, "styled"),
    ];
    for (look, fault, what) in gaps {
        match places(look) {
            Some(places) if leniency.allow_gaps => left_out.push(format!("the {what} text of {places}")),
            Some(places) => return Err(fault(places)),
            None => {}
        }
    }
    let missing = |kind| {
        Places::of("paragraph", writer.missing.iter().filter(|it| it.1 == kind).map(|it| it.0).collect())
    };
    match missing(Missing::Page) {
        Some(places) if leniency.allow_gaps => left_out.push(format!("the scanned {places}")),
        Some(places) => return Err(Fault::Scanned(places)),
        None => {}
    }
    let has_gaps = !left_out.is_empty();
    if let Some(places) = Places::of("paragraph", writer.boxes).filter(|_| !leniency.accept_changes) {
        return Err(Fault::Unsupported(format!(
            "{places}: a filled shape, a shaded frame or a picture lies on the page, and may cover text. Remove it, or save the file as PDF"
        )));
    }
    left_out.extend(places(Look::Hidden).map(|places| format!("the hidden text of {places}")));
    left_out.extend(missing(Missing::Picture).map(|places| format!("the pictures of {places}")));
    left_out.extend(missing(Missing::Field).map(|places| format!("what a field draws in {places}")));
    left_out
        .extend(writer.note_numbers.is_unsure.then(|| "the numbers that its notes have on each page".into()));
    left_out.extend(writer.has_comments.then(|| "its comments".into()));
    Ok(Document { text: writer.paragraphs.join("\n\n"), left_out, has_gaps })
}

/// The links of the headers and footers. A file keeps those of first and even pages when they are switched off.
fn shown_margins<'a>(body: Node<'a, '_>, settings: Node) -> impl Iterator<Item = &'a str> {
    let has_even_pages = child(settings, "evenAndOddHeaders").is_some_and(is_on);
    let sections = body.descendants().filter(|node| name(*node) == "sectPr");
    sections.flat_map(move |section| {
        let is_shown = move |margin: &Node| match attribute(*margin, "type") {
            _ if !["headerReference", "footerReference"].contains(&name(*margin)) => false,
            Some("first") => child(section, "titlePg").is_some_and(is_on),
            Some("even") => has_even_pages,
            _ => true,
        };
        section.children().filter(is_shown).filter_map(|margin| attribute(margin, "id"))
    })
}
