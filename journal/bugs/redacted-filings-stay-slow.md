# A redacted filing cost searches more for good

**Found by** a tester, which is a model. 900,000 filings with one text were deleted and put again. A search for that text went from 90 ms of CPU to 249, and took 270 after a restart.

**Cause.** An entry of the document table answered from its one cache line only if it had no tombstone, and a document's highest tombstone stays for ever. Every other entry was unpacked whole for each row that a stage judged.

**Fix.** The line's flag for hidden versions now also says whether a delete covers one of the latest. A tombstone below them all can change no view that includes those versions.

**Test.** `a_redacted_document_is_judged_by_its_line_once_every_index_has_the_new_revision`. It was seen to fail without the fix. `an_entry_keeps_exactly_what_a_plain_document_does` compares both ways on random histories.

**Cost.** The tester's search now takes 82 ms at first, 76 after the edits and 85 after a restart. A change to an entry that has tombstones finds the highest once more.
