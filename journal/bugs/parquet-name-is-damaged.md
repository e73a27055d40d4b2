# Import took a Parquet column under a damaged name

**Found by** a model that read this journal for open limits.

**How it showed.** One flipped bit turned `filed` into `giled`, and import succeeded.

**Cause.** No checksum covers the schema.

**Fix.** Names and kinds of types must agree with Arrow's copy of the schema.

**Test.** `a_damaged_name_of_a_column_is_refused`.

**Cost.** None that was measured.

**Without Arrow's schema.** Spark and DuckDB write no such copy. Each column chunk repeats its name and physical type, but the Parquet library skips those, so `footer.rs` reads them.
`a_damaged_name_is_refused_in_a_file_without_arrows_schema` failed without it. The footer is now read twice.

**What has no fix.** Some writers store an annotation, such as a decimal's scale, only once. With another valid value there, the file is what they write for other data.
