//! Looks up the cases that a query cites, in the words of their own fields.

use std::cmp::Reverse;

use tidemark_core::{DocKey, Filter, PerIndex, Scalar};
use tidemark_fields::Sought;
use tidemark_requests::{Case, LookUp, LookedUp, ReadError};

use crate::{
    Store,
    formats::KeywordFormat,
    segment::Segment,
    view::{Halt, Reader, check},
};

/// A filing's fields may take 64 KiB, and a reply lists up to 2,000 filings.
const MOST_CITATION_BYTES: usize = 512;

/// An unsealed filing that the keyword index holds.
struct Found<'a> {
    segment: &'a Segment<KeywordFormat>,
    row: u32,
    key: DocKey,
    lacking: PerIndex<bool>,
}

impl Found<'_> {
    fn words(&self) -> u32 {
        self.segment.format.text.length(self.row)
    }

    fn values(&self, field: &str) -> Vec<String> {
        let fields = Filter::read_fields(self.segment.format.text.fields(self.row));
        fields.get(field).iter().flat_map(|value| Scalar::all_of(value)).map(|it| it.spelled()).collect()
    }

    fn case(&self, request: &LookUp) -> Case {
        let mut bytes = 0;
        let citations = self.values(&request.roles.citation).into_iter().take_while(|value| {
            bytes += value.len() + 1;
            bytes <= MOST_CITATION_BYTES
        });
        Case { key: self.key, words: self.words(), citations: citations.collect() }
    }
}

impl Store {
    pub fn look_up(&self, request: &LookUp, stop: &dyn Fn() -> bool) -> Result<LookedUp, ReadError> {
        self.with_view(request.view, |reader| {
            let mut cited = cited(reader, request, stop)?;
            cited.sort_unstable_by_key(|found| (Reverse(found.words()), found.key));
            let mut reply = LookedUp::default();
            for found in cited {
                let is_eligible = !found.lacking.values().any(|&lacks| lacks);
                let listed = if is_eligible { reply.cited.len() } else { reply.left_out.len() };
                if listed == request.most as usize || !self.meets_operators(&found, request, stop)? {
                    continue;
                }
                match is_eligible {
                    true => reply.cited.push(found.case(request)),
                    false => reply.left_out.push((found.key, found.lacking)),
                }
            }
            Ok(reply)
        })
    }

    fn meets_operators(
        &self,
        found: &Found<'_>,
        request: &LookUp,
        stop: &dyn Fn() -> bool,
    ) -> Result<bool, Halt> {
        let Some(query) = &request.required else { return Ok(true) };
        check(stop)?;
        let caption = [found.values(&request.roles.title), found.values(&request.roles.citation)].concat();
        let text = caption.join(", ") + "\n\n" + &found.segment.format.text.text(found.row);
        let _room = self.long_texts.room_for(&text).map_err(|_| Halt::Overloaded)?;
        let rules = found.segment.format.text.rules(found.row);
        Ok(query.try_matches(&text, rules, &mut || check(stop))?)
    }
}

/// The filings that pass the filter, and have one of the citations as their own.
fn cited<'a>(
    reader: &'a Reader<'_>,
    request: &LookUp,
    stop: &dyn Fn() -> bool,
) -> Result<Vec<Found<'a>>, Halt> {
    let sought = Sought::new(&request.filter);
    let commit = reader.view.at.keyword;
    let mut all = Vec::new();
    for segment in reader.keyword.snapshot.segments.iter().take_while(|it| it.span().first <= commit) {
        let fields = &segment.format.fields;
        let rows = fields.rows_with_words(&request.roles.citation, &request.citations, &|| check(stop))?;
        let Some(rows) = rows else { continue };
        let filter = fields.matcher_of(&sought);
        let rows = rows.ones().map(|row| row as u32);
        for row in rows.filter(|&row| segment.is_visible(row, commit) && filter.matches(row)) {
            let standing = reader.standing(segment.ordinal(row), request.same_revision);
            all.extend(standing.map(|(key, lacking)| Found { segment, row, key, lacking }));
        }
    }
    Ok(all)
}
