# Reading PDF and Word files

## The problem

Courts publish PDF files, and 0.5.0 refused them. Text from other readers had no pages, and kept the words under a failed redaction's box.

## The library

| Option | Verdict |
| --- | --- |
| `pdftotext`, PDFium or MuPDF | Not built. Each needs a program or a C library beside ours, and gives text whether or not it is covered |
| `lopdf` with `pdf-extract` | Not built. Clips, blending and pictures would have been ours to interpret |
| `hayro-interpret` | Chosen. It is Rust under MIT or Apache 2.0, and reports every letter, shape and picture in the order of painting. With `zip` and `roxmltree` it adds 33 crates |

## One test of sight

A list of what counts as a box has no end. So a letter is seen if the page's colour at its place would differ without it, at first at two of three points.
OCR's words are never seen, and count where the scan shows writing. Whatever is not seen is left out, so a wrong choice between "covered" and "invisible" changes only whether the file fails.

A model that tried the first version got a hidden word stored with 16 of 48 files of its own. All but one, whose word is visible, are now caught:

- A printer's black is `231f20`, too far from black text to be "like" it. Any two dark colours are now alike.
- Patterns, gradients and masks had one stand-in colour, thin pens were ignored, and only a few signs counted as black squares. They are now drawn aside and sampled.
- In Word, a shape with words of its own passed for a text box, but `(b)(6)` is the usual label of a redaction. Without a layout nothing tells what a shape meets, so any in front of the text now fails its file.

## Typed over, hatched, squeezed and cut off

That test left out whatever was a letter itself, or a pen under half a point, and three points could fall between a hatching's lines. Word's reader looked only at colours.

| Kind | Now | Rejected |
| --- | --- | --- |
| Thin strokes and fills | They are half a point wide, as a viewer draws them. A letter near anything is tested at 34 points, and covered at 45% | |
| A stretched or blotted letter | Every letter's outline is paint like any other | A list of signs that are bars |
| Typing over | Letters of a like size may take 11% of the points, for two letters of a line | The 45%, which an `x` never reaches |
| A court's stamp on a header, or on another stamp | In the margins, such words are left out with a warning | Refusing, which failed 2 of `x-ray`'s 27 filings |
| A Word run's properties | A list of harmless ones, and bounds for width, spacing, position and edges. Any other refuses | |
| Rows, text boxes and frames of a fixed height | Lines are counted by usual widths of letters | Refusing all of them. Forms are full of them |

Files that loaded before, and still do. The rules were changed after each of the first three rows had been run. After the last, only outlined white letters were mended.

| Files | PDF | Word | Newly refused |
| --- | --- | --- | --- |
| The courts' files above, and the tests of pdfplumber and Apache POI | 682 of 685 | 141 of 141 | Two that are overprinted, and a sheet of music. None is a court's |
| Pandoc's tests, and court forms from Suffolk LIT Lab | 15 of 15 | 123 of 123 | |
| Those Word files, saved as PDF by LibreOffice | 241 of 242 | | A diagram whose words lie on each other |
| docx4j's tests, and more court forms | 24 of 24 | 1,339 of 1,345 | Six that were made to test patterns and unknown properties |

Of 144 made-up secrets in four fonts, typed over with nine fillers, 133 refuse their file. Nine of the rest are under `*` or `/`, and two are the name `Li` under one wide letter.
Reading LibreOffice's files took twice the CPU in a debug build. On the first row the difference was lost in the machine's noise.

Wrong guesses: a watermark's letters are "typed over" by the text, unless sizes are compared both ways. Italic `i` and `l` reach over their neighbours, and Arabic vowels over their letters.
A formula's run has two sets of properties, and only the first had been read, so a hidden formula was stored.

Not done: a Word theme's colours are taken as the file has cached them, a table style's banded rows are not resolved, and a row that is barely too low can pass.

## The text's form

Lines, headers and footnotes stay as printed, since [the rules for words](text-from-pdf-files.md) already pass over them. Pages are form feeds, after a sign at the text's start.
Star marks were rejected, since a cited `*9` or a lone page voids them. Counting every text's form feeds was too, since a text may be part of a file.

## Measured

`benchmarks/pdf_text.py --skip 100 --tidemark PROGRAM --form FORM`, in percent of right verdicts. There are 20 opinions, and 12 in the ruled form. The last two forms were run again after the fixes below, so those figures are not of unseen files.

| Form | Reader | phrase | /s hit | /s miss | /p hit | /p miss |
| --- | --- | --- | --- | --- | --- | --- |
| Plain | `pdftotext -layout` | 99.9 | 99.9 | 99.6 | 98.9 | 96.6 |
| | Import | 100.0 | 100.0 | 99.7 | 99.4 | 97.1 |
| Ruled | `pdftotext -layout` | 97.0 | 99.4 | 98.0 | 88.7 | 61.3 |
| | Import, at first → now | 99.5 → 100.0 | 100.0 | 98.8 → 99.4 | 98.4 → 98.9 | 80.6 → 96.0 |
| Two columns | `pdftotext -layout` | 36.2 | 50.2 | 99.0 | 67.3 | 48.5 |
| | pypdf | 99.6 | 97.9 | 98.8 | 95.0 | 62.9 |
| | Import, at first → now | 95.2 → 99.7 | 93.8 → 98.6 | 98.8 → 99.7 | 92.5 → 95.5 | 91.1 → 97.9 |

The same opinions as `.docx` got 100.0 throughout. LibreOffice made all these files.

Of 703 real files, from Free Law Project's `x-ray`, `doctor`, `courtlistener` and `centralia` and from `vdavez/scotus-servo`, 668 were read, and none crashed. Their texts lack 1,403 of the 5.1 million words that `pdftotext` gives, mostly invisible ones.
20 failed for a scan or a picture, 14 for covered text, and one is empty. The covered include all of `x-ray`'s failed redactions, and slip opinions whose printer had pasted a new running head over the old.
A debug build read the 598 slip opinions in 23 s, with 88 s of CPU.

## Wrong guesses

- That white text is rare. About one slip opinion in ten has some, often another opinion's running head. Refusing it, as for HTML, would have failed those.
- That black on black is always a redaction. A court's stamp can fall on a scan's black edge.
- That line numbers are evenly spaced, and that a wide step at a page's top ends its header. Those were the two fixes above.
- That words can be sorted into lines by height alone. A form's check box joined two lines word by word.

## Frames, cells and table styles

Three more Word files gave up a name: under a shaded frame, left of its cell, and in a first row that the table's style blackens. A style with parts had counted as an unknown background, which let any colour pass.
Refusing each table whose style has a dark part would fail ordinary headers of white on black. So the parts that apply to each cell are now worked out, for its ink as well as its shade.

Of the 2,065 public Word files above, I ran those with a table or a frame, and 37 made-up ones: 473 in all. Of the 340 that loaded, 336 still do, with the same text. Three of the others are those three.
The fourth is Apache POI's test of very deeply nested tables, which now ends its reader in a debug build. I did not find out why.
