//! The other orders in which filings give the parts of a federal code's citation.
//!
//! | Order | Example for `28 U.S.C. § 380` |
//! | --- | --- |
//! | The code first | `U.S.C., Tit. 28, § 380` |
//! | The code and a supplement first | `U.S.C., Supp. III, Title 28, § 380` |
//! | The title first, in words | `Title 28 of the United States Code, § 380`, `Title 28, § 380, U.S.C.` |
//! | The section first | `sections 47 and 380 of title 28` |
//! | An appendix after its title, for `50 U.S.C. App. § 521` | `Title 50, App., § 521`, `§ 521 of title 50, Appendix` |
//! | A note first, for `28 U.S.C. § 380 note` | `note following 28 U.S.C. § 380` |

use tidemark_core::Level;

use super::{Demand, Slot, TermId};
use crate::{
    Mark, Marks,
    citations::{self, Citation, NOTES, spellings},
    written::Written,
};

const TITLE: &[&str] = &["title", "tit"];
/// The Code has had at most seven supplements between two editions.
const SUPPLEMENTS: [&[&str]; 2] = [
    &["supp", "sup", "supplement"],
    &["", "i", "ii", "iii", "iv", "v", "vi", "vii", "1", "2", "3", "4", "5", "6", "7"],
];

/// The words in the usual order, if they are a citation such as `U.S.C., Tit. 28, § 380`.
pub(super) fn in_usual_order<'q>(words: &[Written<'q>]) -> Option<Vec<Written<'q>>> {
    let title = words.iter().take(4).position(|word| word.is_one_of(TITLE))?;
    let (name, [_, number, rest @ ..]) = words.split_at(title) else { return None };
    if name.is_empty() || !spellings::is_federal_code(name) || !number.is_number() {
        return None;
    }
    let mut usual = [std::slice::from_ref(number), name, rest].concat();
    (usual[0].gap, usual[1].gap) = (name[0].gap, " ");
    citations::find(&usual).is_some_and(|found| found.length == usual.len()).then_some(usual)
}

/// The slots of each other order, if `words` are the whole of such a citation. `usual` are its own slots, and `ids`
/// numbers the words of a spelling.
pub(super) fn others(
    words: &[Written<'_>],
    citation: &Citation,
    usual: &[Slot],
    mut ids: impl FnMut(&str) -> Vec<TermId>,
) -> Vec<Vec<Slot>> {
    let name = &words[citation.name.clone()];
    let is_federal =
        citation.name.start == 1 && citation.length == words.len() && spellings::is_federal_code(name);
    // The third slot is the `§`, in whichever form.
    let (true, [title, code, lead, section @ ..]) = (is_federal, usual) else { return Vec::new() };
    if lead.list.is_none() || section.is_empty() {
        return Vec::new();
    }
    let mut slot = |spellings: &[&str]| Slot::of(spellings.iter().map(|spelling| ids(spelling)).collect());
    let title_word = slot(TITLE);
    let around = |before: &[&Slot], after: &[&Slot]| {
        before.iter().copied().chain([lead]).chain(section).chain(after.iter().copied()).cloned().collect()
    };
    let mut others = vec![
        around(&[code, &title_word, title], &[]),
        around(&[&title_word, title, &slot(&["of the", "of"]), code], &[]),
        around(&[&title_word, title], &[&slot(&["", "of the"]), code]),
    ];
    if Level::in_force() >= Level::L8 {
        let [supplement, number] = SUPPLEMENTS.map(&mut slot);
        others.push(around(&[code, &supplement, &number, &title_word, title], &[]));
    }
    if words[words.len() - 1].is_one_of(NOTES) {
        let (note, cited) = usual.split_last().expect("it has slots");
        others.push([&[note.clone(), slot(&["following", "preceding", "to"])], cited].concat());
    } else if spellings::is_appendix(name) {
        let appendix = slot(&["app", "appendix"]);
        others.push(around(&[&title_word, title, &appendix], &[]));
        others.push([section, &[slot(&["of"]), title_word, title.clone(), appendix]].concat());
    } else {
        let mut first = section.to_vec();
        // The words that a range implies have no mark for a title.
        let Slot { spellings, demands, .. } = &mut first[0];
        spellings.truncate(1);
        demands.resize(spellings[0].len(), Demand::default());
        let is_regulation = spellings::is_regulations(name);
        demands[0].has =
            demands[0].has | Marks::of(Mark::Titled) | Marks::when(is_regulation, Mark::Regulation);
        demands[0].lacks = demands[0].lacks | Marks::when(!is_regulation, Mark::Regulation);
        let titles = title_word.spellings.iter().map(|word| [&word[..], &title.spellings[0]].concat());
        first.push(Slot { leaps_to: Some(Mark::Title), ..Slot::of(titles.collect()) });
        others.push(first);
    }
    others
}
