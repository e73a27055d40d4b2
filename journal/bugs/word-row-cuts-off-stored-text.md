# Word text was stored though its row or another frame hid it

**Found by** a tester, a model.

**How it showed.** A name on a line below its row's fixed height was stored, and so was one in a frame under a black frame that hung from the same paragraph.

**Cause.** Lines were counted as the text's length over the cell's width, with one width for all small letters in all fonts. Frames were compared only if both were placed on the page in the same way.

**Fix.** Lines are broken between words, by each letter's width in the named font. A shaded frame refuses its file unless every frame with words on its page is surely elsewhere. Of 500 random rows, LibreOffice cut off the last word of 294. Import stored 99 of those before and none after, and refuses 4 of the other 206, against 6. The widths of bold type and of one font were raised after a first run on the same rows, which stored 4.

**Test.** `wide_letters_that_push_a_word_out_of_its_row_are_noticed` and `text_under_a_frame_that_is_anchored_to_a_paragraph_is_never_given` in `word_files.rs` were expected to fail before the fix. Two more tests beside them try other fonts and places. Import without the fix stored files like their four hidden frames and their three long words.

**Cost.** A shaded frame and a worded one that are measured from different edges refuse their file, even if they don't meet.
