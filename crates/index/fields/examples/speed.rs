//! Times building, merging and filtering the fields of 2.5 million stand-in documents. Prints the best of nine.

use std::{hint::black_box, io, time::Instant};

use tidemark_fields::FieldsSegment;
use tidemark_segment::{Origin, SectionWriter, Sections};
use tidemark_workload::{Corpus, CorpusShape, Day, Restriction, Version};

const ROWS: u32 = 2_500_000;

fn written(write: impl FnOnce(&mut SectionWriter<'_>) -> io::Result<()>) -> Sections {
    let mut file = Vec::new();
    let mut out = SectionWriter::new(&mut file);
    write(&mut out).and_then(|()| out.finish()).unwrap();
    Sections::open(file.into()).unwrap()
}

fn time<T>(name: &str, work: impl Fn() -> T) {
    let once = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    println!("{name}: {:.1?}", (0..9).map(once).min().unwrap());
}

fn main() {
    let corpus = Corpus::new(CorpusShape::default());
    let rows: Vec<String> = (0..ROWS).map(|row| corpus.fields(Version::loaded(row.into())).json()).collect();
    let build = |rows: &[String]| written(|out| FieldsSegment::build(rows.iter().map(String::as_str), out));
    time("building 150 rows", || build(&rows[..150]));

    let sections = build(&rows);
    println!("bytes a row: {:.2}", sections.size() as f64 / f64::from(ROWS));
    let segment = FieldsSegment::open(&sections).unwrap();
    let origins: Vec<Origin> = (0..ROWS).map(|row| Origin { segment: 0, row }).collect();
    time("merging all rows", || written(|out| FieldsSegment::merge(&[&segment], &origins, out)));

    let court = Restriction { courts: vec![7], ..Default::default() };
    for restriction in [court, Restriction { filed: Some((Day(9000), Day(11_000))), ..Default::default() }] {
        let filter = restriction.filter();
        time(&format!("{restriction:?} to a test of one row"), || {
            segment.matcher(&filter, &|| false).unwrap()
        });
        time(&format!("{restriction:?} to a bitmap"), || segment.matcher(&filter, &|| false).unwrap().rows());
    }
}
