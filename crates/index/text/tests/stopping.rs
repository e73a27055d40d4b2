//! Matching one huge filing can take seconds, so it must stop in mid-filing, and then give no verdict.

use tidemark_text::{Query, Syntax, snippet};

#[test]
fn a_long_filing_is_given_up_at_the_first_refusal() {
    let text = "0 ".repeat(50_000);
    let phrase = format!("\"{}\"", "0 ".repeat(1000));
    for source in [&phrase, &format!("0 NOT {phrase}"), &vec!["0"; 30].join(" /s ")] {
        let (query, mut asked) = (Query::parse(source, Syntax::Legal).unwrap(), 0);
        let mut stop_at_the_third = || {
            asked += 1;
            if asked % 3 == 0 { Err("stopped") } else { Ok(()) }
        };
        assert_eq!(query.try_matches(&text, &mut stop_at_the_third), Err("stopped"));
        if !source.contains("NOT") {
            assert_eq!(snippet(&query, &text, &mut stop_at_the_third), Err("stopped"));
        }
        assert_eq!(asked % 3, 0, "nothing is asked after a refusal");
    }
}
