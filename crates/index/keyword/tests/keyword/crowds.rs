//! Near copies, which are all finalists.

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_keyword::Instructions;
use tidemark_text::{Query, Syntax};

use crate::support::*;

/// Four texts in ten are near copies of three originals. A search with no limit never has a threshold, so it scores no crowd.
fn compare_with_one_by_one(are_copies_visible: bool, queries: usize) {
    let random = &mut StdRng::seed_from_u64(1);
    // A word of the second has a tf past a byte, and so has a root in the third.
    let originals = [
        random_text(random, 300, 40),
        "w1 ".repeat(254) + &random_text(random, 300, 10),
        "w20 w21 ".repeat(127) + &random_text(random, 300, 10),
    ];
    let texts = Vec::from_iter((0..20_000).map(|number| match number % 10 {
        0..3 => {
            let cited = if number % 7 == 0 { "113 U.S. 410" } else { "410 U.S. 113" };
            format!("{}{cited} {}", originals[0], random_text(random, 3000, 2))
        }
        3 => format!("{}{}", originals[1 + number / 10 % 2], random_text(random, 3000, 2)),
        _ => random_text(random, 3000, 10 + number % 60),
    }));
    let is_visible = |number: usize| random.random_bool(0.9) && (are_copies_visible || number % 10 > 3);
    let visible = Vec::from_iter((0..texts.len()).map(is_visible));
    let growing = [0..500, 500..3000, 3000..texts.len()].map(|own| Part::build(&texts, &Vec::from_iter(own)));
    let layouts = [one_segment(&texts), growing.into()];
    let searchers = layouts.each_ref().map(|parts| Searcher::new(parts, &visible));
    let (shown, all_texts) = (vec![true; texts.len()], &layouts[0]);
    let counter = Searcher::new(all_texts, &shown);
    for number in 0..queries {
        let words = Vec::from_iter(originals[number % 3].split_whitespace());
        let mut text = words[words.len() - random.random_range(2..14)..].join(" ");
        text += [" w2!", " w700 w1500", " w29!", ""][number % 4];
        if number % 9 == 0 {
            text += " 410 U.S. 113";
        }
        if number % 5 == 0 {
            text += &format!(" \"{} {}\"", words[0], words[1]);
        }
        let query = Query::parse(&text, Syntax::Legal).unwrap();
        let statistics = counter.statistics(&query);
        let passes = (number % 2 == 0).then(|| random_flags(random, texts.len(), 0.4));
        let all =
            searchers[0].best_with(Instructions::best(), &query, &statistics, passes.as_deref(), usize::MAX);
        for (searcher, limit) in searchers.iter().flat_map(|it| [(it, 10), (it, 300)]) {
            for instructions in Instructions::available() {
                let hits = searcher.best_with(instructions, &query, &statistics, passes.as_deref(), limit);
                assert_eq!(hits, all[..limit.min(all.len())], "{text}, {instructions:?}");
            }
        }
    }
}

#[test]
fn near_copies_get_the_scores_that_they_get_one_by_one() {
    compare_with_one_by_one(true, 60);
}

/// Their words make the opening guess too high, so their segments are searched again.
#[test]
fn near_copies_that_are_turned_down_are_offered_only_once() {
    compare_with_one_by_one(false, 24);
}
