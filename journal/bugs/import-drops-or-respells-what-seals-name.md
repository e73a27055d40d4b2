# Import dropped or respelled what a seal names

## Found by
Leads from an independent test of the operator's tools.

## How it showed
Each of these was imported without a warning, and then missed by a filter or a seal:

- A partitioned table's file, such as `court=ca1/part-0.parquet`, whose rows lack the column that its folder names.
- The id `123.0`, as a data frame writes 123.
- PostgreSQL's list `{Arden,Bell}`, which became one text.

## Cause
Import looked only inside files, refused a decimal id only if the format called it a number, and knew lists in braces only under `--type x=list`.

## Fix
In CSV, which has no types, the id and the list are refused, with the cause and the option that overrides it. A list has braces, and
no space outside quotes, a comma with no space after it, or Python's quotes. A JSON object and a Windows GUID are not lists.

So are names in braces, as in `{Acme Inc, Stahl}`. One such cell refuses its file, so a column is judged by its clearest cell.

A row gets the columns that a partitioned table's folders name (`folders.rs`), unless it has them itself. Only an unbroken run of `name=value` folders counts,
directly above a Parquet file or a file with a name such as `part-0.csv`.

`_x000D_`, which some readers of Excel files make of a carriage return, is refused in an id, a text or a field of any format, unless it stands as a word within a line.
The type `text` keeps it. Decoding it would change what other files say.

## Test
In `formats`: `a_data_frames_id_is_refused`, `a_partitioned_tables_folders_give_columns`, `excels_escape_for_a_line_end_is_refused` and `a_databases_list_is_refused_and_other_braces_are_text`. For what must pass,
`an_id_that_its_format_calls_text_keeps_its_decimals`, `a_rows_own_column_outweighs_a_folders` and `the_folders_above_a_file_change_nothing`.

## Cost
In CSV, an id that really ends in `.0`, or a field that really is one word in braces, needs the type `text`.
A Parquet file in a folder such as `No=12` gains the field `no`, unless `--ignore` names it. A folder such as `date=20190402` needs `--type` or `--ignore`, as that cell would.

## What failed
An independent test of the first fix found that it was wrong in all three parts:

- It refused rows that lacked a column which a folder above them named. But a share's `smb-share:server=nas` or a matter's `No=12` looks the same, and 0.2.0
  took those files rightly. Nothing says where a table's folders begin, so the check was taken out. A wrong guess now costs a spare field, not a refusal.
- It refused the JSON string `"101.0"` as an id, though no data frame writes a number so.
- It knew a list by a comma and no colon, and so missed `{24-1138}` and `{1:24-cv-01138,1:24-cv-01139}`.

The second fix knew only PostgreSQL's form, and a further test found that it let `{'Van Dyke', 'Lynch'}` and `{{a,b},{c,d}}` through again. The third missed names with an apostrophe.
The fourth let `[pro se, sealed]` pass for a remark such as `[Name withheld]`, even under the type `list`. A comma or a semicolon now rules that out.

The first reading of folders took only names of letters, digits, dashes and spaces, so it dropped `Docket No.=24-1138` and every column above it. It also passed over
the files that DuckDB appends, which are named by a UUID. An independent test found both. The next found six more forms of name, so any name with a digit now counts.
A CSV or JSON file with none, or one behind a link, still gets no folder's column.

`{{Arden}}` and `{breach of contract, tort}` still pass for text, with a test that is expected to fail. The second has the form of `{see the note, below}`.
The rest of the column can't decide either: a column of such remarks is all in braces too.

## What was left
The id `#REF!` is no bug: it is stored as the file has it, and import reports rows that share an id.
