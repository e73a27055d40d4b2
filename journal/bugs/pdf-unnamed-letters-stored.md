# Letters that a font does not name were stored as garbage

**Found by** a tester, a model, on e40569fe.

**How it showed.** All the digits of an opinion that Chromium had printed were private characters.

**Cause.** A page could have 40 such letters, and `/ActualText` was not read.

**Fix.** `/ActualText` names them if it has as many letters as are drawn. A word with an unnamed letter after its first fails the file, and any other such sign gets a warning.

**Test.** `unnamed_letters_are_read_from_their_span_or_refuse_the_file` in import's `pdf_content.rs`.

**Cost.** A file whose ligatures have no names now needs OCR or `--allow-gaps`.
