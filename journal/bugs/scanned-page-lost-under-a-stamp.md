# A scanned page was lost with no warning

**Found by** a tester, a model, on e40569fe.

**How it showed.** A scan with a long stamp or caption, or in a Word file, was imported without its text.

**Cause.** A page with 100 letters was never a scan, and Word's pictures were ignored.

**Fix.** `unread.rs` compares where a page has pictures and where it has letters. It fails if it is mostly picture, and other large pictures are named. Word's are judged by their size.

**Test.** `a_scan_fails_under_a_long_stamp_and_a_smaller_picture_is_named` in import's `pdf_content.rs`. `a_large_picture_is_named_and_a_scanned_page_refuses_its_file` in import's `word_content.rs`.

**Cost.** A Word file with a photograph that fills a page needs `--allow-gaps`. Pictures are decoded from 8% of a page, where it was 30%.
