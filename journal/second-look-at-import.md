# A second look at the readers of PDF and Word files

A tester, a model, ran `import --dry-run` of f1e64cc4 and of 0.6.0 on about 100 files of its own. It compared the forms with Poppler, and the Word files with LibreOffice.

## What held

- Of 32 photocopies that went through Tesseract, from faint to very heavy, 30 load, against 26 in 0.6.0. The two that fail are heavy bold Courier.
- Ruled paper under a court's stamp, values typed on dots and rules, accents, white on navy, and a page printed by Chromium.
- 67 variants of a table gave no wrong value.

## What was found and mended

- [A wide OCR word dropped its neighbours](bugs/a-wide-ocr-word-dropped-its-neighbours.md).
- [A cross between brackets was dropped](bugs/a-cross-between-brackets-dropped.md).
- [A form's formatted values were misjudged](bugs/formatted-form-values-misjudged.md).
- [Three plain kinds of PDF page were misread](bugs/plain-pdf-pages-misread.md).
- [Word's numbers were changed by the reader](bugs/word-numbers-changed-by-the-reader.md).

These fixes change the text of none of 400 public files.

## Left open

Each has a test that is expected to fail, as have the limits that the first fixes left.

- A bare list that fills its page, with a few rows in lower case, loses its numbers with a warning.
- A CSV file with no digit in its name loses a far folder's column. Asking about every file was tried. It refuses `dt=2024/exports/f.csv`, which `the_folders_above_a_file_change_nothing` requires to load, so it was taken back.

## Changed tests

- `a_partitioned_tables_folders_give_columns` gives `--ignore dt` in one case. It is as strict as before, since a new test asserts the refusal without it.
- Three tests that were expected to fail are plain ones now, with the same assertions.

## Leads

- A ticked box is stored even if another annotation covers it.
- A single covered or overprinted letter is dropped with no warning.
- A note's `numStart` in a later section is ignored unless that section starts anew. LibreOffice uses it, and Word was not tried.
