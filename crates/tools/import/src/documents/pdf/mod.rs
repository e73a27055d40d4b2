//! A PDF file's pages: what each [draws](canvas), which of its letters [can be seen](sight), and [in what order](layout).

mod annotations;
mod blocks;
mod canvas;
mod coats;
mod form_values;
mod forms;
mod layout;
mod ocr;
mod overprints;
mod ruling;
mod samples;
mod sight;
mod unread;
mod words;

use hayro_interpret::{
    InterpreterCache,
    hayro_syntax::{
        LoadPdfError, Pdf,
        object::{Array, Dict, Stream},
        page::Page,
    },
};
use tidemark_core::limits::PAGED_TEXT_START;
use tidemark_text::running_footers;

use self::{canvas::Canvas, sight::see, unread::Lack};
use super::{Document, Fault, Leniency, Places, has, is_telling};

pub fn read(bytes: Vec<u8>, leniency: Leniency) -> Result<Document, Fault> {
    // The lost end may be an update that took something out.
    let end = bytes.iter().rposition(|&byte| byte > b' ').map_or(0, |last| last + 1);
    if !has(&bytes[end.saturating_sub(1024)..end], b"%%EOF") {
        return Err(Fault::Damaged("its end is missing".into()));
    }
    let pdf = Pdf::new(bytes).map_err(|error| match error {
        LoadPdfError::Decryption(_) => Fault::Locked,
        LoadPdfError::Invalid => Fault::Damaged("its pages can't be found".into()),
    })?;
    check_catalog(&pdf)?;
    let (cache, mut pages) = (InterpreterCache::new(), Vec::new());
    let [mut covered, mut typed_over, mut scanned, mut unspelled, mut unseen] = [const { Vec::new() }; 5];
    let [mut undrawn, mut pictured, mut signed, mut ruled] = [const { Vec::new() }; 4];
    let mut margins = leniency.as_draft.then(blocks::Margins::default);
    for (number, page) in (1..).zip(pdf.pages().iter()) {
        if !is_whole(page) {
            return Err(Fault::Damaged(format!("page {number} can't be decoded")));
        }
        let canvas = Canvas::of(page, &cache);
        let mut seen = see(&canvas);
        covered.extend(is_telling(&seen.covered).then_some(number));
        typed_over.extend(is_telling(&seen.typed_over).then_some(number));
        unseen.extend(is_telling(&seen.unseen).then_some(number));
        undrawn.extend(canvas.fields.has_undrawn.then_some(number));
        let (pictures, signs) =
            (unread::pictures(&canvas, &seen), unread::drop_unspelled(&canvas, &mut seen.words));
        unspelled.extend((signs == Lack::Grave).then_some(number));
        signed.extend((signs == Lack::Slight).then_some(number));
        scanned.extend((pictures == Lack::Grave).then_some(number));
        pictured.extend((pictures == Lack::Slight).then_some(number));
        ruled.extend(ruling::drop_line_numbers(&mut seen.words, &canvas).then_some(number));
        pages.push(layout::text(seen.words, &canvas, margins.as_mut()));
    }

    let gaps: [(_, fn(_) -> _, _); 5] = [
        (covered, Fault::Covered, "the covered text of"),
        (typed_over, Fault::TypedOver, "the overprinted text of"),
        (scanned, Fault::Scanned, "the scanned"),
        (unspelled, Fault::Unspelled, "the unreadable text of"),
        (undrawn, Fault::Undrawn, "the undrawn values of"),
    ];
    let mut left_out = Vec::new();
    for (numbers, fault, what) in gaps {
        match Places::of("page", numbers) {
            Some(places) if leniency.allow_gaps => left_out.push(format!("{what} {places}")),
            Some(places) => return Err(fault(places)),
            None => {}
        }
    }
    let has_gaps = !left_out.is_empty();
    for (numbers, what) in [
        (unseen, "invisible text"),
        (pictured, "pictures"),
        (signed, "unnamed signs"),
        (ruled, "line numbers"),
    ] {
        left_out.extend(Places::of("page", numbers).map(|places| format!("the {what} of {places}")));
    }
    let text =
        if leniency.as_draft { pages.join("\x0c") } else { with_long_footers_last(&pages.join("\x0c")) };
    Ok(Document { text: format!("{PAGED_TEXT_START}{text}"), left_out, has_gaps })
}

/// A phrase passes over a short footer only. So a longer one that parts a sentence moves to the text's end.
fn with_long_footers_last(text: &str) -> String {
    const MOST_LINES: usize = 3;
    const MOST_WORDS: usize = 20;
    let (mut result, mut start) = (String::new(), 0);
    let mut moved = Vec::<&str>::new();
    for footer in running_footers(text) {
        let (body, own) = (&text[start..footer.start], &text[footer.clone()]);
        let is_long = own.lines().filter(|it| !it.is_empty()).count() > MOST_LINES
            || own.split_whitespace().count() > MOST_WORDS;
        let is_parting = text[footer.end..].len() > 1 && !body.trim_end().ends_with(['.', ':']);
        if is_long && is_parting {
            result.extend([body.trim_end(), "\n"]);
            moved.push(own);
        } else {
            result.extend([body, own]);
        }
        start = footer.end;
    }
    result.extend(moved.into_iter().flat_map(|footer| ["\n", footer]));
    result
}

fn check_catalog(pdf: &Pdf) -> Result<(), Fault> {
    let catalog = pdf.xref().get::<Dict>(pdf.xref().root_id()).unwrap_or_default();
    let count = catalog.get::<Dict>(b"Pages").and_then(|tree| tree.get::<usize>(b"Count"));
    if catalog.contains_key(b"Collection") {
        Err(Fault::Unsupported("it is a portfolio. Save the files in it, and import those".into()))
    } else if catalog.get::<bool>(b"NeedsRendering") == Some(true) {
        Err(Fault::Unsupported(
            "it is a form that only Adobe's programs draw. Print it to a new PDF file".into(),
        ))
    } else if count.is_some_and(|count| count > pdf.pages().len()) {
        Err(Fault::Damaged("some of its pages are missing".into()))
    } else {
        Ok(())
    }
}

/// The library passes over a part of a page that it can't decode, which may be the one that covers some text.
fn is_whole(page: &Page) -> bool {
    match page.raw().get::<Array>(b"Contents") {
        Some(parts) => {
            let decoded = parts.filter_iter::<Stream>().filter(|part| part.decoded_data().is_ok());
            decoded.count() == parts.raw_iter().count()
        }
        None => page.page_stream().is_some() || !page.raw().contains_key(b"Contents"),
    }
}
