//! Writes the real-text workload's words and binding searches, for programs that cannot call the generator.
//!
//!     dump_wordings OPINIONS FOLDER DOCUMENTS SEARCHES
//!
//! `FOLDER/documents.txt` has a line of folded words for each document. `FOLDER/searches.tsv` has SEARCHES lines of
//! each kind that binds: the kind, and then the required chains, the optional terms and the excluded terms. Chains
//! are parted by ` & `, a chain's sides and reaches by ` / `, and a side's phrases by ` | `.

use std::{
    error::Error,
    fs::File,
    io::{BufWriter, Write},
    path::Path,
};

use tidemark_workload::{Chain, Corpus, CorpusShape, QueryKind, QueryShape, Reach, Term, Version};

/// Other engines know no sentences or paragraphs, so distances in words take their place.
const SENTENCE_WORDS: usize = 15;
const PARAGRAPH_WORDS: usize = 50;

fn terms(terms: &[Term]) -> String {
    Vec::from_iter(terms.iter().map(|term| term.text.clone() + if term.is_root { "!" } else { "" })).join(" ")
}

fn chain(chain: &Chain) -> String {
    let side = |side: &Vec<Vec<Term>>| Vec::from_iter(side.iter().map(|phrase| terms(phrase))).join(" | ");
    let link = |(reach, next): (&Reach, _)| {
        let words = match *reach {
            Reach::Words(words) => words,
            Reach::Sentence => SENTENCE_WORDS,
            Reach::Paragraph => PARAGRAPH_WORDS,
        };
        format!(" / {words} / {}", side(next))
    };
    side(&chain.sides[0]) + &String::from_iter(chain.reaches.iter().zip(&chain.sides[1..]).map(link))
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [opinions, folder, documents, searches] = &arguments[..] else {
        return Err("usage: dump_wordings OPINIONS FOLDER DOCUMENTS SEARCHES".into());
    };
    let shape = CorpusShape { documents: documents.parse()?, ..Default::default() };
    let corpus = Corpus::open(shape, Some(Path::new(opinions)))?;
    let create = |name| File::create(Path::new(folder).join(name)).map(BufWriter::new);

    let mut out = create("documents.txt")?;
    for document in 0..corpus.shape().documents {
        writeln!(out, "{}", tidemark_text::words(&corpus.text(Version::loaded(document))).join(" "))?;
    }
    out.flush()?;

    let mut out = create("searches.tsv")?;
    for kind in [QueryKind::Connectors, QueryKind::Phrases, QueryKind::Citation, QueryKind::Passage] {
        for number in 0..searches.parse()? {
            let wording =
                corpus.query(&QueryShape { only: Some(kind), ..QueryShape::default() }, number).wording;
            let required = Vec::from_iter(wording.required.iter().map(chain)).join(" & ");
            writeln!(out, "{kind}\t{required}\t{}\t{}", terms(&wording.optional), terms(&wording.excluded))?;
        }
    }
    Ok(out.flush()?)
}
