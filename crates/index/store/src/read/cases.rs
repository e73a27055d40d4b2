//! Looks up the cases that a query cites or names, in the words of their own fields.

use std::{
    borrow::Cow,
    cmp::{Ordering, Reverse},
    collections::BinaryHeap,
};

use fixedbitset::FixedBitSet;
use tidemark_core::PerIndex;
use tidemark_fields::{Matcher, Sought, values_of};
use tidemark_requests::{Case, LookUp, LookedUp, ReadError, year_of};
use tidemark_text::{CaseName, Likeness, Query};

use super::titles::Titles;
use crate::{
    Scoped,
    formats::KeywordFormat,
    segment::Segment,
    view::{Halt, Reader, check},
};

/// A filing's fields may take 64 KiB, and a reply lists up to 2,000 filings.
const MOST_FIELD_BYTES: usize = 512;
/// A caption can name hundreds of parties. So the first filings of a reply may have longer titles, up to this much in all.
const SPARE_TITLE_BYTES: usize = 1 << 18;
/// Twice the most that a reply lists, which is nearly always enough.
const FIRST_LOT: usize = 1 << 12;

/// A row that the keyword index holds and that passes the filter. Its case lacks what takes longer to read.
struct Found<'a> {
    segment: &'a Segment<KeywordFormat>,
    row: u32,
    case: Case,
    lacking: PerIndex<bool>,
}

impl Ord for Found<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.case.likeliest_first(&other.case)
    }
}

impl PartialOrd for Found<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Found<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Found<'_> {}

/// The likeliest `size` rows that come after an earlier lot's last.
struct Lot<'a> {
    best: BinaryHeap<Found<'a>>,
    size: usize,
    after: Option<Case>,
}

impl<'a> Lot<'a> {
    fn offer(&mut self, found: Found<'a>) {
        if self.after.as_ref().is_some_and(|after| found.case.likeliest_first(after).is_le()) {
            return;
        }
        if self.best.len() < self.size {
            self.best.push(found);
        } else if let Some(mut last) = self.best.peek_mut().filter(|last| found < **last) {
            *last = found;
        }
    }
}

struct Search<'a> {
    store: &'a Scoped<'a>,
    reader: &'a Reader<'a>,
    request: &'a LookUp,
    stop: &'a dyn Fn() -> bool,
    /// Those that may have rows at the view.
    segments: Vec<&'a Segment<KeywordFormat>>,
    sought: Sought<'a>,
    /// By segment, once it has a row to test.
    filters: Vec<Option<Matcher<'a>>>,
    /// The ordinals of the new filings, if only those are wanted.
    new: Option<FixedBitSet>,
    reply: LookedUp,
    spare_title_bytes: usize,
}

impl Scoped<'_> {
    pub fn look_up(&self, request: &LookUp, stop: &dyn Fn() -> bool) -> Result<LookedUp, ReadError> {
        if request.name.as_ref().is_some_and(|name| name.words.len() > u32::BITS as usize) {
            return Err(ReadError::Invalid("the name has too many words".into()));
        }
        self.with_view(request.view, |reader| {
            let segments = reader.keyword.snapshot.segments.iter().map(|segment| &**segment);
            let segments =
                Vec::from_iter(segments.take_while(|it| it.span().first <= reader.view.at.keyword));
            let mut search = Search {
                store: self,
                reader,
                request,
                stop,
                filters: segments.iter().map(|_| None).collect(),
                segments,
                sought: Sought::new(&request.filter, stop),
                new: request.since.map(|since| reader.new_since(since, stop)).transpose()?,
                reply: LookedUp::default(),
                spare_title_bytes: SPARE_TITLE_BYTES,
            };
            match (&request.citations, &request.titles, &request.name) {
                (Some(citations), ..) => search.by_field(&request.roles.citation, citations)?,
                (None, Some(titles), _) => search.by_field(&request.roles.title, titles)?,
                (None, None, Some(name)) => search.by_name(name)?,
                (None, None, None) => {}
            }
            Ok(search.reply)
        })
    }
}

fn first_values(values: Vec<Cow<'_, str>>, most_bytes: usize) -> Vec<String> {
    let mut bytes = 0;
    let kept = values.into_iter().take_while(|value| {
        bytes += value.len() + 1;
        bytes <= most_bytes
    });
    kept.map(Into::into).collect()
}

impl<'a> Search<'a> {
    fn by_field(&mut self, field: &str, query: &Query) -> Result<(), Halt> {
        let LookUp { roles, name, .. } = self.request;
        let mut values = Vec::new();
        for (place, segment) in self.segments.iter().enumerate() {
            if let Some(words) = segment.format.fields.words(field, &|| check(self.stop))? {
                values.push((place, words.matching(query, &|| check(self.stop))?, words));
            }
        }
        self.list_in_lots(|search, lot| {
            for (place, values, words) in &values {
                for row in values.iter().flat_map(|&value| words.rows(value)) {
                    check(search.stop)?;
                    let Some(mut found) = search.find(*place, row)? else { continue };
                    if let Some(name) = name {
                        let fields = found.segment.format.text.fields(row);
                        let [titles] = values_of(&fields, [&roles.title]);
                        let each = titles.iter().map(|title| name.likeness(title));
                        found.case.likeness =
                            each.max_by(|a, b| a.anywhere.total_cmp(&b.anywhere)).unwrap_or_default();
                    }
                    lot.offer(found);
                }
            }
            Ok(())
        })
    }

    fn by_name(&mut self, name: &CaseName) -> Result<(), Halt> {
        let fields = self
            .segments
            .iter()
            .map(|it| it.format.fields.words(&self.request.roles.title, &|| check(self.stop)));
        let fields = fields.collect::<Result<Vec<_>, _>>()?;
        let least_share = match self.request.since {
            _ if !name.is_marked => 1.0,
            // The weights change as filings come, and a saved search sees a title only once.
            Some(_) => f32::MIN_POSITIVE,
            None => Case::LEAST_LIKENESS,
        };
        let is_like = |it: Likeness| it.on_same_side >= least_share && (name.is_marked || it.of_title == 1.0);
        let mut titles = Titles::new(name, least_share, &fields);
        while self.reply.cases.len() < self.request.most as usize
            && let Some(alike) = titles.next_alike(self.stop)?
        {
            self.list_in_lots(|search, lot| {
                for &(place, value) in &alike {
                    let place = place as usize;
                    let words = fields[place].as_ref().expect("it has the title");
                    let mut likeness = None;
                    for row in words.rows(value) {
                        check(search.stop)?;
                        let Some(mut one) = search.find(place, row)? else { continue };
                        one.case.likeness =
                            *likeness.get_or_insert_with(|| name.likeness(&words.value(value)));
                        if is_like(one.case.likeness) {
                            lot.offer(one);
                        }
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    fn find(&mut self, place: usize, row: u32) -> Result<Option<Found<'a>>, Halt> {
        let segment = self.segments[place];
        let filter = match &mut self.filters[place] {
            Some(filter) => filter,
            unmade => unmade.insert(segment.format.fields.matcher_of(&self.sought)?),
        };
        let is_old = self.new.as_ref().is_some_and(|new| !new.contains(segment.ordinal(row).0 as usize));
        if is_old || !filter.matches(row) || !segment.is_visible(row, self.reader.view.at.keyword) {
            return Ok(None);
        }
        let standing = self.reader.standing(segment.ordinal(row), self.request.same_revision);
        let Some((key, lacking)) = standing else { return Ok(None) };
        let words = segment.format.text.length(row);
        let case = Case {
            key,
            words,
            likeness: Likeness::default(),
            year: None,
            citations: Vec::new(),
            titles: Vec::new(),
        };
        Ok(Some(Found { segment, row, case, lacking }))
    }

    /// Adds the best of the rows that `offer_all` offers to the reply. It is called again if the best lot gives too few.
    fn list_in_lots(
        &mut self,
        offer_all: impl Fn(&mut Self, &mut Lot<'a>) -> Result<(), Halt>,
    ) -> Result<(), Halt> {
        let (mut after, mut size) = (None, FIRST_LOT);
        loop {
            let mut lot = Lot { best: BinaryHeap::new(), size: size.min(self.store.lot()), after };
            offer_all(self, &mut lot)?;
            after = lot.best.peek().filter(|_| lot.best.len() == lot.size).map(|last| last.case.clone());
            self.list(lot.best.into_iter().map(Reverse).collect())?;
            if after.is_none() || self.reply.cases.len() == self.request.most as usize {
                return Ok(());
            }
            size = usize::MAX;
        }
    }

    /// They all come after those that the reply has.
    fn list(&mut self, mut all: BinaryHeap<Reverse<Found<'_>>>) -> Result<(), Halt> {
        let LookUp { roles, most, .. } = self.request;
        while let Some(Reverse(Found { segment, row, mut case, lacking })) = all.pop() {
            check(self.stop)?;
            let LookedUp { cases, left_out } = &self.reply;
            let is_eligible = !lacking.values().any(|&lacks| lacks);
            if cases.len() == *most as usize {
                break;
            }
            // A filing may have several titles or citations that match.
            let mut listed = cases.iter().chain(left_out.iter().map(|(case, _)| case));
            if (!is_eligible && left_out.len() == *most as usize) || listed.any(|other| other.key == case.key)
            {
                continue;
            }
            let fields = segment.format.text.fields(row);
            let [titles, citations, dates] = values_of(&fields, [&roles.title, &roles.citation, &roles.date]);
            if !self.meets_operators(segment, row, || [&titles[..], &citations].concat().join(", "))? {
                continue;
            }
            case.citations = first_values(citations, MOST_FIELD_BYTES);
            let excess = titles.first().map_or(0, |title| (title.len() + 1).saturating_sub(MOST_FIELD_BYTES));
            let granted = if excess <= self.spare_title_bytes { excess } else { 0 };
            self.spare_title_bytes -= granted;
            case.titles = first_values(titles, MOST_FIELD_BYTES + granted);
            case.year = year_of(&dates);
            match is_eligible {
                true => self.reply.cases.push(case),
                false => self.reply.left_out.push((case, lacking)),
            }
        }
        Ok(())
    }

    fn meets_operators(
        &self,
        segment: &Segment<KeywordFormat>,
        row: u32,
        caption: impl FnOnce() -> String,
    ) -> Result<bool, Halt> {
        let Some(query) = &self.request.required else { return Ok(true) };
        check(self.stop)?;

        let caption = caption();
        if !query.excludes() && query.try_matches(&caption, &mut || check(self.stop))? {
            return Ok(true);
        }
        let text = caption + "\n\n" + &segment.format.text.text(row);
        let _room = self.store.long_texts.room_for(self.store.stake, &text, self.stop)?;
        Ok(query.try_matches(&text, &mut || check(self.stop))?)
    }
}
