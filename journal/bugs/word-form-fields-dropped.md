# A Word form lost its ruling

**Found by** a tester, a model, on e40569fe.

**How it showed.** "The motion is DENIED." was stored as "The motion is .".

**Cause.** Only a field's stored result was read, and a drop-down list, a box or `SYMBOL` has none.

**Fix.** `fields.rs` works those out. Any other field with no result is named, unless it is known to draw nothing.

**Test.** `fields_with_no_result_are_stored_or_named` in import's `word_content.rs`.

**Cost.** `LISTNUM`, `AUTONUMOUT` and `EQ` are only named.
