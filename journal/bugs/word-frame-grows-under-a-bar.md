# Word text was stored from under a black frame, where either frame had grown

**Found by** a tester, a model.

**How it showed.** The fourth line of a frame was stored though a black frame lay on it. So was a word that em spaces or `§` had pushed out of a row.

**Cause.** A frame was taken to have its written size, or one short line's, though it grows with its text. Every sign outside ASCII counted as a space.

**Fix.** A frame's paragraphs are measured, unless its size is fixed. Such a sign counts as a letter.

**Test.** `a_frame_grows_with_its_text` and `a_rows_lines_are_broken_between_words_and_by_their_font`. Import stored files of each kind without the fix, and LibreOffice hid their words.

**Cost.** None that was measured.
