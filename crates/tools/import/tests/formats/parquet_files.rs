//! Parquet, as its usual writers save it.

use super::*;

/// Pyarrow wrote it, with `court` in a struct named `fields`, and `filed` as a time in nanoseconds.
#[test]
fn parquet_gives_the_same_filings() {
    let bytes = include_bytes!("../filings.parquet");
    assert_eq!(read("f.parquet", bytes, &[]), Ok(clean()));
    assert!(read("f.parquet", &bytes[..200], &[]).unwrap_err().contains("f.parquet"));
}

/// Pyarrow wrote it with page checksums and no compression, from the values below.
#[test]
fn parquet_is_exact_or_refused() {
    let bytes = include_bytes!("../types.parquet");
    let id = "12345678-1234-5678-1234-567812345678";
    let fields = json!({
        "serial": 12_345_678_901_234_567_891_u64, "wide": "99999999999999999999", "fee": 1250.5, "weight": 0.1,
        "heard": "10:15:00", "hearings": ["2019-12-31T10:15:00"], "court": "ca1",
    });
    let filing = json!({"id": id, "revision": 1, "text": "Affirmed.", "fields": fields});
    assert_eq!(read("f.parquet", bytes, &[]), Ok(json!([filing])));

    let mut damaged = bytes.to_vec();
    damaged[bytes.windows(8).position(|window| window == b"Affirmed").unwrap()] ^= 1;
    assert_refused("f.parquet", damaged, "", "the file is damaged");
}

#[test]
fn a_parquet_interval_is_refused_or_ignored() {
    use parquet::{
        data_type::{ByteArrayType, FixedLenByteArrayType},
        file::writer::SerializedFileWriter,
        schema::parser::parse_message_type,
    };
    let schema = "message m { required binary id (UTF8); required binary text (UTF8); \
                  required fixed_len_byte_array(12) term (INTERVAL); }";
    let schema = parse_message_type(schema).unwrap().into();
    let mut file = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    for text in [Some("a"), Some("Affirmed."), None] {
        let mut column = group.next_column().unwrap().unwrap();
        match text {
            Some(text) => column.typed::<ByteArrayType>().write_batch(&[text.into()], None, None),
            None => column.typed::<FixedLenByteArrayType>().write_batch(&[vec![0; 12].into()], None, None),
        }
        .unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    let bytes = file.into_inner().unwrap();
    assert_refused("f.parquet", &bytes, "", "`term`");
    assert_eq!(each("/text", "f.parquet", &bytes, "--ignore term"), json!(["Affirmed."]));
}

/// Pyarrow wrote it, with a time of 21:30 on 2019-12-31 in each column's zone, and `9999-12-31` with no zone.
#[test]
fn a_parquet_time_keeps_the_day_of_its_zone() {
    let fields = json!({
        "york": "2019-12-31T21:30:00-05:00", "fixed": "2019-12-31T21:30:00+05:30", "utc": "2019-12-31T21:30:00Z",
        "listed": ["2019-12-31T21:30:00-08:00"], "nested": "2019-12-31T21:30:00+09:00", "never": "9999-12-31",
    });
    assert_eq!(each("/fields", "f.parquet", include_bytes!("../zones.parquet"), ""), json!([fields]));
}

/// Pyarrow wrote it, with two groups of four rows. Thrift writes a count of 4 as the byte 8, and of 3 as 6.
#[test]
fn a_parquet_count_that_is_too_low_drops_nothing() {
    let sound = include_bytes!("../groups.parquet");
    let (whole, mut refused) = (read("f.parquet", sound, &[]).unwrap(), 0);
    // Each count follows a byte that says "the next field, of 64 bits".
    for place in (1..sound.len()).filter(|&place| sound[place - 1..=place] == [0x16, 8]) {
        let mut damaged = sound.to_vec();
        damaged[place] = 6;
        match read("f.parquet", damaged, &[]) {
            Ok(filings) => assert_eq!(filings, whole),
            Err(message) => refused += usize::from(message.contains("the file is damaged")),
        }
    }
    assert!(refused >= 2);
}

/// Pyarrow wrote it, with the decimal 1.10 in `rule`, in the list `parts`, and under `docket` in the map `fields`.
#[test]
fn a_parquet_decimal_that_names_something_keeps_its_zero() {
    let fields = each(
        "/fields",
        "f.parquet",
        include_bytes!("../decimals.parquet"),
        "--type rule=text --type parts=text --type docket=text",
    );
    assert_eq!(fields[0], json!({"rule": "1.10", "parts": ["1.10"], "docket": "1.10", "fee": 1.1}));
}

/// Pyarrow wrote it, with pages of version 2 that were to hold one value each. The list's first page has none.
#[test]
fn an_empty_parquet_page_is_no_damage() {
    assert_eq!(
        each("/fields/judges", "f.parquet", include_bytes!("../pages.parquet"), ""),
        json!([["Arden", "Bell"]])
    );
}

/// Pandas wrote one frame of two rows with each of its engines. Its index is the matters 701 and 703, `decided` is a
/// period, and `term` is a duration. Pyarrow's `docket` is a DECIMAL(38,10), and fastparquet's `judges` is JSON.
/// Fastparquet has no periods, so its `decided` is a duration too.
#[test]
fn a_data_frame_is_read_as_pandas_reads_it_or_refused() {
    for bytes in
        [&include_bytes!("../frame-pyarrow.parquet")[..], include_bytes!("../frame-fastparquet.parquet")]
    {
        assert_refused("f.parquet", bytes, "--ignore term", "`decided` has the type");
        assert_refused("f.parquet", bytes, "--ignore decided", "`term` has the type");
        let fields = [701, 703].map(|matter| {
            json!({"matter": matter, "docket": 12345, "judges": ["Arden", "Bell"],
                "filed": "2019-12-31T21:30:00-05:00", "served": "2019-12-31T21:30:00-08:00"})
        });
        assert_eq!(each("/fields", "f.parquet", bytes, "--ignore decided,term"), json!(fields));
        assert_eq!(
            each("/fields/matter", "f.parquet", bytes, "--ignore decided,term,matter"),
            json!([null, null])
        );
    }
}

/// Pyarrow wrote the second of two rows, from a frame whose index was the matters 701 and 703. It wrote the other file
/// from a frame whose index, with no name, was the docket 24-1138.
#[test]
fn a_data_frames_index_is_never_dropped_in_silence() {
    let sliced = include_bytes!("../sliced.parquet");
    assert_refused("f.parquet", sliced, "", "`matter` was the data frame's index");
    assert_eq!(each("/id", "f.parquet", sliced, "--ignore matter"), json!(["b"]));
    let unnamed = include_bytes!("../unnamed.parquet");
    assert_refused("f.parquet", unnamed, "", "has no name");
    assert_eq!(each("/id", "f.parquet", unnamed, "--id-column __index_level_0__"), json!(["24-1138"]));
}

/// Pyarrow wrote it. `ops` is a list of structs, `by` a map of them, and each `no` a decimal.
#[test]
fn keys_are_picked_from_the_structs_of_a_list_or_a_map() {
    let options = "--text-column ops.text --fields docket=ops.no,filed=ops.at,lead_docket=by.lead.no \
                   --type docket=text --type lead_docket=text";
    let filing = &each("", "f.parquet", include_bytes!("../nested.parquet"), options)[0];
    let fields =
        json!({"docket": ["1.10", "2.20"], "filed": "2019-12-31T21:30:00-05:00", "lead_docket": "3.30"});
    assert_eq!([&filing["text"], &filing["fields"]], [&json!("We hold.\n\nI dissent."), &fields]);
}

/// Pyarrow wrote it. `padded` is 24.1138 in a DECIMAL(38,10), and the rest are 202401136, 2024.1138 and 24.1138 in 32 bits.
#[test]
fn a_docket_whose_spelling_the_column_has_lost_is_refused() {
    let bytes = include_bytes!("../narrow.parquet");
    assert_refused("f.parquet", bytes, "--fields docket=padded", "padding");
    for column in ["large", "long"] {
        assert_refused("f.parquet", bytes, &format!("--fields docket={column}"), "more digits than");
    }
    for options in ["--fields docket=padded --type docket=number", "--fields docket=short"] {
        assert_eq!(each("/fields/docket", "f.parquet", bytes, options), json!([24.1138]));
    }
    assert_eq!(each("/fields/large", "f.parquet", bytes, ""), json!([202_401_136.0]));
}

/// Pyarrow wrote it with no Arrow schema. Both are 02:30 on 2020-01-01: `filed` in UTC, and `heard` on a local clock.
#[test]
fn no_zone_is_assumed_for_a_parquet_time() {
    let bytes = include_bytes!("../instants.parquet");
    assert_refused("f.parquet", bytes, "", "--time-zone");
    let fields = json!({"filed": "2019-12-31T21:30:00-05:00", "heard": "2020-01-01T02:30:00"});
    assert_eq!(each("/fields", "f.parquet", bytes, "--time-zone -05:00"), json!([fields]));
}

#[test]
fn a_tables_files_are_known_without_its_log() {
    assert_refused("f.parquet", include_bytes!("../hudi.parquet"), "", "a Hudi table");
    let folder = tempfile::tempdir().unwrap();
    let [first, same_job, other_job] = [(0, 'a'), (1, 'a'), (0, 'b')].map(|(part, job)| {
        let name = format!("part-0000{part}-{job}2345678-1234-5678-1234-567812345678-c000.snappy.parquet");
        fs::write(folder.path().join(&name), include_bytes!("../filings.parquet")).unwrap();
        folder.path().join(name)
    });
    assert!(read_path(&first, &[same_job.to_str().unwrap(), "--exported"]).is_ok());
    assert!(
        read_path(&first, &[other_job.to_str().unwrap(), "--exported"])
            .unwrap_err()
            .contains("without its log")
    );
}

/// The file with the first of some bytes changed to as many others.
fn changed(file: &[u8], from: &[u8], to: &[u8]) -> Vec<u8> {
    let at = file.windows(from.len()).position(|window| window == from).unwrap();
    [&file[..at], to, &file[at + from.len()..]].concat()
}

#[test]
fn a_file_that_may_be_a_delta_tables_needs_an_option() {
    let sound = include_bytes!("../filings.parquet");
    for (name, bytes) in [
        ("part-00001-a2345678-1234-5678-1234-567812345678-c000.snappy.parquet", sound.to_vec()),
        ("0-a2345678-1234-5678-1234-567812345678-0.parquet", sound.to_vec()),
        ("renamed.parquet", changed(sound, b"parquet-cpp", b"delta-rs py")),
    ] {
        assert_refused(name, &bytes, "", "Delta table");
        assert_eq!(read(name, bytes, &["--exported"]), Ok(clean()));
    }
}

#[test]
fn a_damaged_name_of_a_column_is_refused() {
    for (name, damaged) in [(b"\x05filed", b"\x05giled"), (b"\x05court", b"\x05bourt")] {
        let bytes = changed(include_bytes!("../filings.parquet"), name, damaged);
        assert_refused("f.parquet", bytes, "", "the file is damaged");
    }
}

#[test]
fn a_damaged_name_is_refused_in_a_file_without_arrows_schema() {
    let sound = include_bytes!("../types.parquet");
    assert!(read("f.parquet", sound, &[]).is_ok());
    assert!(
        read("f.parquet", changed(sound, b"\x06serial", b"\x06rerial"), &[]).is_err(),
        "the damage is not seen"
    );
}

/// Pyarrow wrote it with `flavor="spark"`, from times with no zone.
#[test]
fn a_local_time_of_the_old_type_keeps_its_day() {
    for options in ["", "--time-zone -05:00"] {
        let fields = each("/fields", "f.parquet", include_bytes!("../local.parquet"), options);
        assert_eq!(fields, json!([{"filed": "2019-04-02", "heard": "2019-04-02T01:30:00"}]));
    }
}
