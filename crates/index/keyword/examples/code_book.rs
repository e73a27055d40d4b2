//! Shows how the book of word codes was made.
//!
//!     cargo run --release -p tidemark-keyword --example code_book -- FOLDER > legal.codes
//!
//! FOLDER is what benchmarks/opinions.py makes: the US Supreme Court's opinions, from CourtListener (CC0). Only the
//! even-numbered ones are read, so the others can measure the book. Stored texts depend on `src/content/legal.codes`, so
//! that file must never be replaced.

use std::{cmp::Reverse, collections::HashMap, env, error::Error};

use tidemark_text::Words;
use tidemark_workload::{Corpus, CorpusShape, Version};

const TEXTS: usize = 300_000;
/// One code of each kind stands for a literal.
const SPELLINGS: usize = (1 << 15) - 1;
const GAPS: usize = 255;

fn main() -> Result<(), Box<dyn Error>> {
    let folder = env::args().nth(1).ok_or("name the opinions' folder")?;
    let corpus = Corpus::open(CorpusShape { seed: 43, ..CorpusShape::default() }, Some(folder.as_ref()))?;
    let is_even = |version: &Version| corpus.fields(*version).case.is_some_and(|case| case % 2 == 0);
    let (mut spellings, mut gaps) = (HashMap::new(), HashMap::new());
    for text in (0..).map(Version::loaded).filter(is_even).take(TEXTS).map(|it| corpus.text(it)) {
        let (mut words, mut at) = (Words::new(&text), 0);
        while let Some((word, marks)) = words.next_with_marks() {
            let span = if word.start < at { at..at } else { word.start..word.end };
            let (gap, spelling) = (&text[at..span.start], &text[span.clone()]);
            let marks: u64 = marks.iter().map(|mark| 1 << mark as u8).sum();
            if gap.len() < 8 && (gap, marks) != (" ", 0) {
                let bytes = String::from_iter(gap.bytes().map(|byte| format!("{byte:02x}")));
                *gaps.entry(format!("{bytes}:{marks:x}")).or_default() += 1;
            }
            if spelling.len() < 16
                && word.text.bytes().all(|byte| byte.is_ascii_alphanumeric())
                && spelling.replace('.', "").to_ascii_lowercase() == word.text
            {
                *spellings.entry(spelling.to_owned()).or_default() += 1;
            }
            at = span.end;
        }
    }
    println!("{}\n\n{}", commonest(gaps, GAPS), commonest(spellings, SPELLINGS));
    Ok(())
}

fn commonest(counts: HashMap<String, u32>, most: usize) -> String {
    let mut all = Vec::from_iter(counts.into_iter().map(|(line, count)| (Reverse(count), line)));
    all.sort_unstable();
    Vec::from_iter(all.into_iter().take(most).map(|(_, line)| line)).join("\n")
}
