# In a JSON log, the guide's search for a filing's readers found nobody

**Found by** a tester, a model, on e40569fe.

**How it showed.** The read was logged with its ids inside one JSON string, so their quotes were escaped, and `zstdgrep -F '"107252"'` printed nothing.

**Cause.** The JSON event had only the text form's `subject`.

**Fix.** The event also has `ids`, an array. Its `subject` stays, for programs that read it.

**Test.** `log_file::tests::a_search_for_a_quoted_id_finds_its_read_in_either_format`.

**Cost.** A read's event in JSON has its ids twice.
