# A Delta table's file was imported if it was alone or renamed

**Found by** a model that read this journal for open limits.

**How it showed.** Its deleted rows became searchable.

**Cause.** Such a file is just like an export, and import took it for one.

**Fix.** A Parquet file with the name or the writer of such a file is refused, until `--exported` says what it is.

**Test.** `a_file_that_may_be_a_delta_tables_needs_an_option`.

**Cost.** Every export of Spark or Trino needs the option.

**What has no fix.** A renamed file that pyarrow wrote for an old release of delta-rs is byte for byte an export.
With deltalake 0.17.4 and pyarrow 16.1.0, these three calls each wrote one file, and all had the SHA-256 `88e951d1…2a82b4dd`:

```python
table = pyarrow.table({"id": ["a", "b"], "text": ["public", "deleted"]})
deltalake.write_deltalake("delta", table, engine="pyarrow")
pyarrow.dataset.write_dataset(table, "export", format="parquet")
pyarrow.parquet.write_table(table, "export.parquet")
```

The digests were taken after `DeltaTable("delta").delete("id = 'b'")`. To refuse that file, import would have to refuse every export of pyarrow. The manual says so.
