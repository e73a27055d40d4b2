//! Says which queries match which texts, under the fifth rules for words and under the newest.
//!
//! Each line of input is `[text, [query, …]]`. Each line of output has a list of verdicts for each of the two rules.
//! `benchmarks/pdf_text.py` runs it.

use std::{convert::Infallible, error::Error};

use tidemark_text::{Query, Rules, Syntax};

fn main() -> Result<(), Box<dyn Error>> {
    for line in std::io::stdin().lines() {
        let (text, queries): (String, Vec<String>) = serde_json::from_str(&line?)?;
        let queries: Vec<Query> =
            queries.iter().map(|query| Query::parse(query, Syntax::Legal)).collect::<Result<_, _>>()?;
        let verdicts = [Rules::Fifth, Rules::NEWEST].map(|rules| {
            let matches = |query: &Query| query.try_matches::<Infallible>(&text, rules, &mut || Ok(()));
            Vec::from_iter(queries.iter().flat_map(matches))
        });
        println!("{}", serde_json::to_string(&verdicts)?);
    }
    Ok(())
}
