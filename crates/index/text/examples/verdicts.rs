//! Says which queries match which texts.
//!
//! Each line of input is `[text, [query, …]]`. Each line of output is the list of verdicts.
//! `benchmarks/pdf_text.py` runs it.

use std::error::Error;

use tidemark_text::{Query, Syntax};

fn main() -> Result<(), Box<dyn Error>> {
    for line in std::io::stdin().lines() {
        let (text, queries): (String, Vec<String>) = serde_json::from_str(&line?)?;
        let queries: Vec<Query> =
            queries.iter().map(|query| Query::parse(query, Syntax::Legal)).collect::<Result<_, _>>()?;
        let verdicts = Vec::from_iter(queries.iter().map(|query| query.matches(&text)));
        println!("{}", serde_json::to_string(&verdicts)?);
    }
    Ok(())
}
