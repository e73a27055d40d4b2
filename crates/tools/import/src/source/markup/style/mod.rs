//! Whether a reader saw all of a page's text, and how its styles set words apart.
//!
//! Hidden text may be a failed redaction, which must not become searchable. So a page is taken only if every style that
//! reaches its text is known to be harmless. For example, `text-align` always is, a colour is if it stands out from its
//! background, and `mask` never is, because import does not know it.

mod counters;
mod css;
mod effects;
mod fonts;
mod hints;
mod numbers;
mod office;
mod overlaps;
mod setting;
mod tree;

use std::{collections::HashMap, mem, rc::Rc};

use scraper::ElementRef;

use self::{
    counters::{Counters, Place},
    css::{Declaration, Sheets, Target},
    effects::{Display, Effect, Side, WORD_GAP_PIXELS},
    numbers::Items,
    office::OfficeStyles,
    overlaps::{Loose, Overlaps},
    setting::{Rank, Setting, Shape, Style},
    tree::Syntax,
};
pub use self::{fonts::Font, hints::is_unshown, numbers::Numerals};
use super::{
    Fault,
    events::{Event, attribute},
    tags::Role,
};

/// Each rule is tried on each element. This many tries take a few seconds.
const MAX_TRIES: usize = 200_000_000;

/// How styles change the reading of an element or a text.
#[derive(Clone, Copy, Default)]
pub struct Look {
    pub raises: bool,
    pub strikes: bool,
    pub font: Font,
    /// It keeps room for a space on that side.
    pub has_gap_before: bool,
    pub has_gap_after: bool,
    display: Display,
    /// A number stands before it.
    pub has_label: bool,
}

impl Look {
    /// Nothing, if the element keeps its own.
    pub fn role_of(self, name: &str) -> Option<Role> {
        match (self.display, Role::of(name)?) {
            (Display::Inline, Role::Paragraph) if name == "div" => Some(Role::Inline),
            (Display::Box | Display::Boxes, Role::Inline) => Some(Role::Cell),
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct Looks {
    /// One for each event.
    pub of_events: Vec<Look>,
    /// The first reason to think that a reader did not see all the text.
    pub doubt: Option<Fault>,
    /// The numbers before elements, such as `iv.`, by their events.
    pub labels: HashMap<usize, String>,
    overlaps: Overlaps,
    items: Items,
    counters: Counters,
}

impl Looks {
    pub fn of(events: &[Event]) -> Self {
        let mut looks = Self::read_as(Syntax::Html, events);
        if looks.doubt.is_none() && tree::may_be_xhtml(events) {
            looks.doubt = Self::read_as(Syntax::Xhtml, events).doubt;
        }
        looks
    }

    fn read_as(syntax: Syntax, events: &[Event]) -> Self {
        let mut looks = Self { of_events: vec![Look::default(); events.len()], ..Self::default() };
        let sheets = sheets(events);
        looks.doubt = sheets.is_incomplete.then_some(Fault::UnreadSheet);
        let mut rules = Vec::from_iter(
            sheets
                .rules
                .into_iter()
                .map(|(targets, declarations)| (targets, styles(&declarations, Rank::Sheet))),
        );
        rules.retain(|(_, styles)| !styles.is_empty());
        let selectors: usize = rules.iter().map(|(targets, styles)| targets.len() + styles.len()).sum();
        let elements = events.iter().filter(|it| matches!(it, Event::Open(..))).count();
        match (selectors * elements <= MAX_TRIES).then(|| tree::tree(events, syntax)).flatten() {
            Some(page) => looks.follow(page.root_element(), &rules, events),
            None => looks.note(Fault::Tangled(tree::MAX_DEPTH)),
        }
        looks
    }

    fn note(&mut self, fault: Fault) {
        self.doubt.get_or_insert(fault);
    }

    fn follow(&mut self, root: ElementRef, rules: &[(Vec<Target>, Vec<Style>)], events: &[Event]) {
        let office = OfficeStyles::of(root);
        let mut waiting = vec![(*root, Rc::new(Setting::default()), Display::Usual)];
        while let Some((node, mut setting, mut display)) = waiting.pop() {
            if let Some(element) = ElementRef::wrap(node) {
                let (own, look) = self.visit(element, &setting, rules, &office, events);
                let is_box = display == Display::Boxes && look.display < Display::Box;
                if let Some(slot) = tree::event_of(element).and_then(|it| self.of_events.get_mut(it)) {
                    *slot = Look { display: if is_box { Display::Box } else { look.display }, ..look };
                }
                (setting, display) = (Rc::new(own), look.display);
            }
            for number in tree::texts_of(node) {
                let Some(Event::Text(text) | Event::CaseName(text)) = events.get(number) else { continue };
                self.of_events[number].font = setting.font;
                setting.loose.iter().for_each(|it| self.overlaps.loose(it));
                self.overlaps.text(setting.has_placed_dark_ink());
                if let Some(cause) = setting.doubt(text) {
                    self.note(Fault::Hidden { text: text.clone(), cause });
                } else if setting.may_cover() && effects::has_bar(text) && text.trim().chars().count() > 1 {
                    self.note(Fault::Cover(text.clone()));
                }
            }
            self.doubt = self.doubt.take().or_else(|| self.overlaps.fault.take());
            waiting.extend(node.children().rev().map(|child| (child, setting.clone(), display)));
        }
    }

    fn visit(
        &mut self,
        element: ElementRef,
        parent: &Setting,
        rules: &[(Vec<Target>, Vec<Style>)],
        office: &OfficeStyles,
        events: &[Event],
    ) -> (Setting, Look) {
        let name = element.value().name();
        let mut own = styles(&css::declarations(&(office.css(element) + &hints::hints(element))), Rank::Hint);
        let (mut before, mut beside) = (Vec::new(), Vec::new());
        for (target, styles) in
            rules.iter().flat_map(|(targets, styles)| targets.iter().map(move |it| (it, styles)))
        {
            if target.selector.as_ref().is_none_or(|it| it.matches(&element)) {
                let styled = match target {
                    Target { is_before: true, .. } => &mut before,
                    Target { is_beside_text: true, .. } => &mut beside,
                    _ => &mut own,
                };
                styled.extend(styles.iter().map(|it| Style { is_sure: target.is_sure, ..it.clone() }));
            }
        }
        own.extend(styles(&css::declarations(element.attr("style").unwrap_or_default()), Rank::Attribute));
        // XHTML ends `<div/>` at once, so what follows may lack its colours.
        let start = tree::event_of(element).and_then(|it| events.get(it));
        if matches!(start, Some(Event::Open(_, tag)) if tag.self_closing) {
            own.iter_mut().for_each(|it| it.is_sure = false);
        }
        if let Some(Event::Open(_, tag)) = start {
            let hint = |it| Style {
                effect: Effect::Numerals(Some(it)),
                rank: Rank::Hint,
                is_sure: true,
                written: "".into(),
            };
            own.extend(Numerals::of_tag(name, tag).map(hint));
        }
        // In an old page, a table does not inherit its ink.
        if name == "table" {
            own.push(Style {
                effect: Effect::Ink((0.0, 1.0)),
                rank: Rank::Hint,
                is_sure: false,
                written: "".into(),
            });
        }

        let sure = || own.iter().filter(|it| it.is_sure).map(|it| &it.effect);
        let display =
            sure().filter_map(|it| if let Effect::Display(it) = it { Some(*it) } else { None }).max();
        let shape = match Role::of(name) {
            _ if ["table", "tbody", "td", "th", "tr"].contains(&name) => Shape::Table,
            Some(Role::Paragraph | Role::Preformatted) => Shape::Block,
            _ if display >= Some(Display::Box) => Shape::Block,
            _ => Shape::Inline,
        };
        let mut setting = parent.styled(&own, shape, tree::is_alone(element));
        if let Some(cause) = hints::hiding(element) {
            setting.hide(cause.into());
        }
        // A column's styles reach its cells, which are not its children.
        if ["col", "colgroup"].contains(&name)
            && parent.doubt("").is_none()
            && let Some(cause) = setting.doubt("")
        {
            self.note(Fault::Hidden { text: format!("<{name}>"), cause });
        }
        let is_item = name == "li" && !sure().any(|it| *it == Effect::Unlisted);
        let marker = is_item.then(|| self.marker(element, setting.numerals)).flatten();
        let counted = self.counted(element, &setting, [&own, &before, &beside]).unwrap_or_else(|| {
            self.note(Fault::Counting);
            String::new()
        });
        let label = [marker.unwrap_or_default(), counted].join(" ");
        let has_label = !label.trim().is_empty();
        self.labels.extend(tree::event_of(element).filter(|_| has_label).map(|it| (it, label.trim().into())));
        beside.append(&mut before);
        let has = |styles: &[Style], effect| styles.iter().any(|it| it.effect == effect);
        if (setting.may_cover() && (has(&own, Effect::Opaque) || hints::is_opaque(name)))
            || (has(&beside, Effect::Opaque) && setting.styled(&beside, Shape::Inline, false).may_cover())
        {
            self.note(Fault::Cover(format!("<{name}>")));
        }
        if let Some(cause) =
            overflowed_height(element, &own, &setting, events).filter(|_| shape == Shape::Block)
        {
            setting.loose = Some(Loose { cause, pixels: setting::MARGIN_PIXELS });
        }
        setting.loose.iter().for_each(|it| self.overlaps.loose(it));
        // A rule is too thin to hide a line. A block's background lies under all text, unless the block is positioned.
        let has_ground = has(&own, Effect::Opaque) && name != "hr";
        let is_on_top = shape == Shape::Inline || has(&own, Effect::Relative);
        if (hints::is_opaque(name) && name != "hr") || (has_ground && (is_on_top || setting.is_dark())) {
            self.overlaps.cover(name);
        }
        if has_ground && setting.is_dark() {
            self.overlaps.dark(name);
        }
        let (raises, strikes) = (has(&own, Effect::Raises), has(&own, Effect::Strikes));
        let display = display.unwrap_or_default();
        let has_gap = |side| display != Display::Floated && sure().any(|it| *it == Effect::Gap(side));
        let is_tab = sure().any(|it| *it == Effect::InlineBox)
            && display != Display::Floated
            && sure().any(|it| {
                matches!(it, Effect::Width(WORD_GAP_PIXELS..) | Effect::LeastWidth(WORD_GAP_PIXELS..))
            });
        let (has_gap_before, has_gap_after) = (has_gap(Side::Left), has_gap(Side::Right) || is_tab);
        (
            setting,
            Look { raises, strikes, font: Font::Usual, has_gap_before, has_gap_after, display, has_label },
        )
    }

    /// The number that a list gives its item.
    fn marker(&mut self, item: ElementRef, numerals: Numerals) -> Option<String> {
        let number = self.items.count(item)?;
        if numerals == Numerals::Unknown {
            self.note(Fault::Numbering);
        }
        Some(numerals.written(number)? + ".")
    }

    /// The numbers that CSS puts before an element, if they can be told. The styles are its own, those of its
    /// `::before`, and those of the other boxes beside its text.
    fn counted(&mut self, element: ElementRef, setting: &Setting, styles: [&[Style]; 3]) -> Option<String> {
        let [own, before, beside] = styles;
        let parent = element.parent().and_then(ElementRef::wrap).unwrap_or(element);
        // A box that is not drawn counts nothing.
        let is_hidden = |setting: &Setting| setting.doubt("").is_some();
        if own.iter().any(|it| matches!(it.effect, Effect::Counts(..))) && is_hidden(setting) {
            self.counters.doubt(own);
        }
        self.counters.apply(own, Place(parent, Some(element.id())));
        self.counters.doubt(beside);
        let mut label = Some(String::new());
        if !before.is_empty() {
            let content = counters::content(before)
                .filter(|_| !is_hidden(&setting.styled(before, Shape::Inline, false)));
            match &content {
                Some(content) if content.is_empty() => {}
                Some(_) => self.counters.apply(before, Place(element, None)),
                None => self.counters.doubt(before),
            }
            if counters::shows_counter(before) {
                label = content.and_then(|it| self.counters.label(&it, element));
            }
        }
        label.filter(|_| !counters::shows_counter(beside) && !counters::shows_counter(own))
    }
}

/// The style that gives a box less height than its text may take.
fn overflowed_height(
    element: ElementRef,
    own: &[Style],
    setting: &Setting,
    events: &[Event],
) -> Option<Rc<str>> {
    let (line_pixels, line_letters) = setting.line();
    own.iter().find_map(|style| {
        let Effect::Height(mut room) = style.effect else { return None };
        let overflows = element.descendants().flat_map(tree::texts_of).any(|number| {
            let letters =
                if let Some(Event::Text(text)) = events.get(number) { text.trim().len() } else { 1 };
            room -= line_pixels * (letters as f32 / line_letters).ceil();
            room < -line_pixels / 2.0
        });
        overflows.then(|| style.written.clone())
    })
}

fn sheets(events: &[Event]) -> Sheets {
    let mut sheets = Sheets::default();
    for event in events {
        match event {
            Event::Sheet(css, tag) => sheets.add(css, &attribute(tag, "media").unwrap_or_default()),
            Event::Open(name, tag) if name == "link" => {
                let value = |name| attribute(tag, name).unwrap_or_default();
                if value("rel").contains("stylesheet") {
                    sheets.link(&value("href"), &value("media"));
                }
            }
            Event::Open(name, tag)
                if name == "meta" && attribute(tag, "name").is_some_and(|it| it == "color-scheme") =>
            {
                sheets.add(
                    &format!(":root{{color-scheme:{}}}", attribute(tag, "content").unwrap_or_default()),
                    "",
                );
            }
            _ => {}
        }
    }
    sheets
}

fn styles(declarations: &[Declaration], rank: Rank) -> Vec<Style> {
    let of_one = |declaration: &Declaration| {
        let rank = if declaration.is_important { Rank::Important } else { rank };
        let written: Rc<str> = declaration.written.as_str().into();
        let effects = effects::effects(declaration).into_iter();
        effects.map(move |effect| Style { effect, rank, is_sure: true, written: written.clone() })
    };
    // Within one rule, a later font, content or kind of numerals replaces an earlier one.
    let (mut styles, mut given) = (Vec::from_iter(declarations.iter().flat_map(of_one).rev()), Vec::new());
    styles.retain(|it| {
        let kind = (mem::discriminant(&it.effect), it.rank);
        let is_single = matches!(it.effect, Effect::Font(_) | Effect::Numerals(_) | Effect::Content(_));
        let is_replaced = is_single && given.contains(&kind);
        given.extend((is_single && !is_replaced).then_some(kind));
        !is_replaced
    });
    styles.reverse();
    styles
}
