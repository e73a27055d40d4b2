//! A store's files. A keyword segment has its texts' words, so the samples also bind the rules that these texts meet.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_core::{
    Commit, CommitStamp, DocKey, Index, Level, PutStamp, Revision, SlotRange,
    record::{Changes, Delete, Put, Record},
};
use tidemark_env::MemoryDisk;
use tidemark_samples::Samples;

use super::files::{self, Manifest};
use crate::{Store, StoreConfig, first_arrivals::FirstArrivals, tombstones::Cold};

const DIMS: usize = 8;
const TEXTS: [&str; 4] = [
    "Miranda v. Arizona, 384 U. S. 436, 444-45 (1966). The writ's return was un-\nreasonable. *445 See n.3, ante, at 12.",
    "42 U.S.C. §§ 1981-1983; § 10(b)(5); Fed. R. Civ. P. 12(b)(6); No. 21-1234; $1,250.50, or 33⅓%.",
    "Café ﬁlings of the N.L.R.B.² in Hawaiʻi and Straße; 東京 [t]he defendant[s].\n\n1. A footnote. Id. at 7.",
    "",
];

fn content(index: Index, number: usize) -> Bytes {
    let values = |count| Vec::from_iter((0..count).map(|place| ((place * 7 + number * 3) % 11) as f32 - 4.5));
    let fields = format!(r#"{{"court":"c{number}","year":{number},"judges":["Warren"],"open":true}}"#);
    match index {
        Index::Keyword => tidemark_keyword::encode(TEXTS[number], &fields),
        Index::Dense => tidemark_vector::encode_dense(&values(DIMS), DIMS, &[]).unwrap().remove(0),
        Index::Token => tidemark_vector::encode_tokens(&values(2 * DIMS), DIMS).unwrap(),
    }
}

/// Of one commit with a few puts and a delete.
fn segment(index: Index) -> Vec<u8> {
    let disk = MemoryDisk::new(0);
    let config = StoreConfig { level: Level::in_force(), ..StoreConfig::new(SlotRange::ALL, DIMS, DIMS) };
    let store = Store::open(Arc::new(disk.clone()), config).unwrap();
    let put = |number: usize| {
        let (id, stamp) = (format!("filing-{number}"), PutStamp::ZERO);
        Put { key: DocKey::of(&id), id, revision: Revision(2), stamp, content: content(index, number) }
    };
    let record = Record {
        stamp: CommitStamp { commit: Commit(1), ..CommitStamp::default() },
        deletes: vec![Delete { key: DocKey::of("gone"), revision: Revision(4) }],
        ..Record::default()
    };
    store.apply(
        index,
        &[(record, Changes { puts: (0..TEXTS.len()).map(put).collect(), directives: Vec::new() })],
    );
    store.checkpoint(index).unwrap();
    disk.snapshot().remove(&files::segment_path(index, 1)).expect("the checkpoint wrote it")
}

#[test]
fn released_files_keep_their_bytes() {
    let mut samples = Samples::default();
    samples.add::<Manifest>("manifest");
    samples.add::<Cold<u64>>("tombstones.manifest");
    samples.add::<FirstArrivals>("directive.first_arrivals");
    for index in Index::ALL {
        samples.add_bytes(format!("{index}.content"), move || content(index, 0).into());
        samples.add_bytes(format!("{index}.segment"), move || segment(index));
    }
    tidemark_samples::check("store", &samples);
}
