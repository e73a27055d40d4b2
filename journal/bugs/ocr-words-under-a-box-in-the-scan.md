# OCR words under a box in the scan were stored

**Found by** a tester, a model, on e40569fe.

**How it showed.** `987-65-4321` was stored where the picture showed only `4321`, and a name where it showed `[REDACTED]`.

**Cause.** A word was judged as a whole, and any ink counted as its writing.

**Fix.** `ocr.rs` looks along the word. A dark stretch of two letters or a blank one of three covers it. So are one or two words between blanked ones, where a label stands.

**Test.** `a_box_in_a_scan_covers_the_word_that_it_lies_on_in_part` in import's `pdf_content.rs`.

**Cost.** A scan that was rightly redacted and then went through OCR fails if OCR made words of its boxes, since that looks the same. A label that exactly fills a word's place still passes.
