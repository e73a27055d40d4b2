//! Tables that are saved as folders of files.

use super::*;

#[test]
fn the_folders_above_a_file_change_nothing() {
    let root = tempfile::tempdir().unwrap();
    for folder in ["smb-share:server=nas,share=legal", "Smith v. Jones, No=12", "2024/exports"] {
        let folder = root.path().join(folder);
        fs::create_dir_all(&folder).unwrap();
        for (name, content) in [("f.csv", CSV), ("f.jsonl", JSONL)] {
            fs::write(folder.join(name), content).unwrap();
            assert_eq!(read_path(&folder.join(name), &[]), Ok(clean()));
        }
    }
}

/// The fields of the first row of a file that is saved at `path`, in a new folder.
fn fields_at(path: &str, content: impl AsRef<[u8]>, options: &[&str]) -> Result<Value, String> {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join(path);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, content).unwrap();
    Ok(read_path(&path, options)?[0]["fields"].take())
}

#[test]
fn a_partitioned_tables_folders_give_columns() {
    let row = "id,text\na,x\n";
    for (folders, options, fields) in [
        ("court=ca1/Year=2019", &[][..], json!({"court": "ca1", "year": 2019})),
        (
            "docket=1%3A24-cv%2F7/date%20filed=2019-04",
            &[],
            json!({"docket": "1:24-cv/7", "date filed": "2019-04"}),
        ),
        ("court=ca1/docket=__HIVE_DEFAULT_PARTITION__", &[], json!({"court": "ca1"})),
        ("court=ca1/year=2019", &["--ignore", "court", "--type", "year=text"], json!({"year": "2019"})),
        ("year=2019/court=ca2/../court=ca1", &[], json!({"court": "ca1", "year": 2019})),
        ("matter=m1/Docket No.=24-1138", &[], json!({"matter": "m1", "docket no.": "24-1138"})),
        ("Case #=7/case.court=ca1/a%3Ab=x", &[], json!({"case #": 7, "case.court": "ca1", "a:b": "x"})),
        ("dt=2024/table/court=ca1", &["--ignore", "dt"], json!({"court": "ca1"})),
        ("dt=2024/../plain", &[], json!({})),
        ("smb-share:server=nas,share=legal", &[], json!({})),
        ("Smith v. Jones, No=12", &[], json!({})),
    ] {
        assert_eq!(fields_at(&format!("{folders}/part-0.csv"), row, options), Ok(fields), "{folders}");
    }
    for name in ["fb9e7c1a-52f4-4d0e-9c3b-7a61e2f80d45", "data_fb9e7c1a", "000000_0", "part.0"] {
        assert_eq!(
            fields_at(&format!("court=ca1/{name}.csv"), row, &[]),
            Ok(json!({"court": "ca1"})),
            "{name}"
        );
    }
    assert!(fields_at("filed=20190402/part-0.csv", row, &[]).unwrap_err().contains("--type filed=%Y%m%d"));
    #[cfg(feature = "parquet")]
    assert_eq!(
        fields_at("bench=a/f.parquet", include_bytes!("../filings.parquet"), &[]).unwrap()["bench"],
        "a"
    );
}

#[test]
fn a_rows_own_column_outweighs_a_folders() {
    for (row, fields) in [
        (json!({"_id": "a", "text": "x", "Court": "ca2"}), json!({"court": "ca2"})),
        (json!({"id": "a", "text": "x", "fields": {"Court": "ca2"}}), json!({"Court": "ca2"})),
        (json!({"id": "a", "text": "x", "fields": r#"{"court": "ca2"}"#}), json!({"court": "ca2"})),
        (json!({"id": "a", "text": "x", "fields": {"court": null}}), json!({})),
    ] {
        assert_eq!(fields_at("id=5/court=ca1/data_0.json", row.to_string(), &[]), Ok(fields));
    }
}

#[test]
fn a_folder_of_tables_gets_its_own_cause() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("part-0.csv"), CSV).unwrap();
    assert!(read_path(folder.path(), &[]).unwrap_err().contains("name its other files"));
}

#[test]
fn a_folder_named_null_needs_an_option() {
    let read = |options| fields_at("court=NULL/data_0.csv", "id,text\na,x\n", options);
    assert!(read(&[]).unwrap_err().contains("--null 'NULL'"));
    assert_eq!(read(&["--null", "NULL"]), Ok(json!({})));
    assert_eq!(read(&["--type", "court=text"]), Ok(json!({"court": "NULL"})));
}

#[test]
fn the_files_of_a_table_with_a_log_are_refused() {
    for (log, folder, kind) in [
        ("_delta_log/0.json", "", "Delta"),
        ("_delta_log/0.json", "court=ca1/year=2019", "Delta"),
        ("metadata/00001-7be2.metadata.json", "data/court=ca1", "Iceberg"),
        (".hoodie/hoodie.properties", "2019/04/02", "Hudi"),
        ("schema/schema-0", "bucket-0", "Paimon"),
        ("_spark_metadata/0", "", "Spark stream"),
        ("part-1.csv", "_temporary/0/task_7", "unfinished"),
    ] {
        let root = tempfile::tempdir().unwrap();
        let save = |path: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, CSV).unwrap();
            path
        };
        save(&format!("table/{log}"));
        let part = save(&format!("table/{folder}/part-0.csv"));
        let link = root.path().join("link.csv");
        std::os::unix::fs::symlink(&part, &link).unwrap();
        for path in [part, link] {
            let message = read_path(&path, &[]).unwrap_err();
            assert!(message.contains(kind) && message.contains("export"), "{message}");
        }
        save("export/metadata/notes.json");
        assert_eq!(read_path(&save("table/../export/data/part-0.csv"), &[]), Ok(clean()));
    }
}

#[test]
fn a_file_of_any_name_or_behind_a_link_gets_its_folders_columns() {
    let root = tempfile::tempdir().unwrap();
    let (file, link) = (root.path().join("docket=24-1138/data.csv"), root.path().join("link.csv"));
    fs::create_dir(file.parent().unwrap()).unwrap();
    fs::write(&file, "id,text\na,x\n").unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    for path in [file, link] {
        assert_eq!(read_path(&path, &[]).unwrap()[0]["fields"], json!({"docket": "24-1138"}));
    }
}

#[test]
fn a_column_above_a_plain_folder_is_never_dropped_unasked() {
    let read =
        |options| fields_at("docket=24-1138/HIVE_UNION_SUBDIR_1/000000_0.csv", "id,text\na,x\n", options);
    assert!(read(&[]).unwrap_err().contains("--type docket=text"));
    assert_eq!(read(&["--type", "docket=text"]), Ok(json!({"docket": "24-1138"})));
    assert_eq!(read(&["--ignore", "docket"]), Ok(json!({})));
    assert_eq!(
        fields_at("docket=7/day/part-0.csv", "id,text,docket\na,x,8\n", &[]),
        Ok(json!({"docket": 8}))
    );
}

#[test]
fn a_column_above_a_plain_folder_is_not_dropped_for_a_file_with_no_number() {
    for (name, content) in [("data.csv", "id,text\na,x\n"), ("data.jsonl", r#"{"id": "a", "text": "x"}"#)] {
        let read = |options| fields_at(&format!("docket=24-1138/day/{name}"), content, options);
        assert!(read(&[]).unwrap_err().contains("--type docket=text"));
        assert_eq!(read(&["--type", "docket=text"]), Ok(json!({"docket": "24-1138"})));
        assert_eq!(read(&["--ignore", "docket"]), Ok(json!({})));
    }
}
