//! Makes a stopped store's keyword files look like an earlier version's. The simulation's tests use this too.

use tidemark_env::{Disk, MemoryDisk};
use tidemark_segment::{SectionWriter, Sections};

const FOLDER: &str = "store/keyword";
/// The sections of the texts and fields. Those of the store begin with `s.`, and all others follow from the texts.
const STORED: [&str; 6] = ["k.texts", "k.t.at", "k.fields", "k.f.at", "k.names", "k.n.at"];

/// Leaves each segment nothing that a search could use, so whatever is found afterwards has been rebuilt.
pub fn age_keyword_files(disk: &MemoryDisk) {
    for name in disk.list(FOLDER).unwrap() {
        let path = format!("{FOLDER}/{name}");
        let file = disk.read(&path).unwrap();
        match &*name {
            "manifest" => disk.replace(&path, &aged_manifest(&file)).unwrap(),
            _ if name.ends_with(".segment") => disk.replace(&path, &aged_segment(&file)).unwrap(),
            _ => {}
        }
    }
}

/// Version 5 ends with the number of its rules for words, and then its checksum. Version 6 has two varints between them.
fn aged_manifest(file: &[u8]) -> Vec<u8> {
    let (magic, version, mut fields) = (&file[..4], file[4], &file[8..file.len() - 4]);
    assert!(matches!(version, 5 | 6), "say here how version {version} ends");
    for _ in 0..2 * (version - 5) {
        let last_before = fields[..fields.len() - 1].iter().rposition(|&byte| byte < 0x80).unwrap();
        fields = &fields[..=last_before];
    }
    let body = [magic, &5_u32.to_le_bytes(), &fields[..fields.len() - 1], &[6]].concat();
    [&body[..], &crc32fast::hash(&body).to_le_bytes()].concat()
}

fn aged_segment(file: &[u8]) -> Vec<u8> {
    let (body, footer) = file.split_last_chunk::<16>().unwrap();
    let table = body.rchunks(24).take(footer[0].into()).rev();
    let names =
        table.map(|entry| &*str::from_utf8(&entry[..8]).unwrap().trim_end_matches('\0').to_owned().leak());
    let (sections, mut aged) = (Sections::open(file.to_vec().into()).unwrap(), Vec::new());
    let mut out = SectionWriter::with_block_checksums(&mut aged);
    for name in names.filter(|name| name.starts_with("s.") || STORED.contains(name)) {
        out.section(name, &sections.get(name).unwrap()).unwrap();
    }
    out.section("k.rules", &[6]).unwrap();
    out.finish().unwrap();
    aged
}
