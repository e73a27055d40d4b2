# Text from PDF files: the sixth rules for words

## The problem

Text from PDF readers gave wrong answers with no sign of it. `warrant.3 The` hid a sentence's end, and `years,4 and` broke a phrase. PDFium's U+FFFE split
each hyphenated word. In any text without blank lines, `/p` reached over the whole filing. Marks are stored, so the fix took new rules, and
[a way to bring old rows under them](resplitting.md). Three known faults had been waiting for new rules too: a code's edition, `ORS 163.115` and `Zip Code 10001`.

## How it was measured

`benchmarks/pdf_text.py` typesets real opinions with their footnotes in three layouts, reads them back in eight ways, and takes each query's right verdict from the
clean text. A "hit" joins two words of one sentence or paragraph, and a "miss" two words of neighbouring ones. The rules were worked out on 45 opinions. These figures are
for 60 others (`--skip 100 --count 60`), which were run once, at the end. They are right verdicts in percent, under the fifth rules and the sixth.

| Reader | phrase (7951) | phrase at a mark (48) | /s hit (1459) | /s miss (1146) | /p hit (663) | /p miss (620) |
| --- | --- | --- | --- | --- | --- | --- |
| pdftotext | 99.5 → 99.7 | 2.1 → 95.8 | 99.0 → 99.5 | 94.2 → 99.0 | 94.0 → 94.9 | 9.8 → 69.4 |
| pdftotext -layout | 99.8 → 99.9 | 2.1 → 97.9 | 99.5 → 99.9 | 95.6 → 99.6 | 86.1 → 98.9 | 61.6 → 96.6 |
| pypdfium2 | 88.0 → 99.9 | 2.1 → 97.9 | 89.2 → 99.7 | 94.3 → 99.0 | 92.2 → 98.0 | 7.4 → 71.3 |
| pdfminer | 99.9 → 99.9 | 2.1 → 97.9 | 99.7 → 99.9 | 95.9 → 99.7 | 86.7 → 98.6 | 93.2 → 86.0 |
| PyMuPDF | 98.7 → 99.9 | 2.1 → 97.9 | 96.0 → 99.6 | 94.1 → 99.2 | 73.6 → 98.2 | 34.7 → 70.5 |
| pypdf | 98.7 → 99.9 | 2.1 → 97.9 | 98.4 → 99.9 | 93.9 → 99.2 | 100.0 → 98.9 | 0.3 → 70.5 |
| saved as text | 100.0 → 100.0 | 2.1 → 91.7 | 100.0 → 100.0 | 93.5 → 99.7 | 100.0 → 100.0 | 0.0 → 99.5 |
| python-docx | 100.0 → 100.0 | 100.0 → 100.0 | 100.0 → 100.0 | 98.2 → 99.8 | 100.0 → 100.0 | 0.0 → 99.5 |

All the files came from LibreOffice, so "saved as text" is its export and not Microsoft Word's. The sixth rules' marks were also compared with the fifth's on 2,000 real
opinions, some hundreds of them from courts' own PDF files, and samples of each kind of difference were read. That found most of the wrong guesses below.

The measurement showed more than had been reported. Three of the five readers write no form feed, so a page's number and its footnotes broke phrases too. Four write no blank line
between paragraphs.

## What was chosen

| Question | Choice | Rejected |
| --- | --- | --- |
| A footnote's number | An aside, as `[3]` is. Doubtful shapes need the next number, and a line below that begins with it | Dropping it, which would make a wrong guess lose a word |
| `immunity1` | Three words: `immunity`, the whole, and the number. It must stand in a sentence, after a word of letters | Splitting every such word. It would change the lengths and scores of texts full of names such as `term12` |
| Paragraphs | The nearest line that runs on gives the margin. With none, a wide line shows that the text is not wrapped | A fixed 120 bytes alone. PDFium and pdftotext join lines at hyphens, into lines of 150 to 400 |
| A sentence that ends a full line of double-spaced text | The paragraph runs on | Ending it, as before. With pdfminer that is right for more misses (93% against 86%) and fewer hits (87% against 99%). A filing too many can be seen, and one too few cannot |
| Codes' names | Short lists of our own in `codes.rs`, and a shape for unknown initials | The queries' tables. Those will grow, and stored marks may not change |
| `Code` | A section follows only after a place, a legal subject or an abbreviation, or if the number has parts | A list of other codes. `CPT Code` and `Billing Code` show that it has no end |
| The earlier rules | A frozen copy, in `words/earlier`, of the files in which they differ | A sixth branch at each test of the rules' version, which no later release could easily have removed |

## Cost

Millions of instructions to split the texts, counted by cachegrind with the module built alone at opt-level 3.

| Texts | Fifth rules | Sixth, first draft | Sixth |
| --- | --- | --- | --- |
| 24.5 MB of opinions with whole paragraphs | 1,086 | 1,364 | 1,065 |
| 5.5 MB of wrapped opinions | 531 | 819 | 541 |
| 4.8 MB from the readers above | 323 | 526 | 364 |

So the 2,000 opinions cost 1% less, and the readers' text 12% more, since its lines are now measured. The largest saving, 160 million on the first row, came mostly from seeking a
running title only beside a page's number or in mid-sentence. Letting the 64-byte short cut go over a line end and up to a stop, with smaller changes, saved 55 million there and 66 on the second row.

## Wrong guesses

- Any blank line in mid-sentence was first taken for the start of a footnote. That marked 2,787 places in double-spaced opinions.
- The typed rule in a slip opinion's caption hid the first page's real footnotes, as it had once before.
- A call was expected to be answered on its own page. Long footnotes are often pushed to the next.
- `Law` and `Proc.` before any number found treatises' pages and the federal rules: most of a sample of the 264 new sections.

## What has two honest readings

**A footnote that runs on from the last page** is now passed over if a blank line or smaller type sets it apart, and something bears that out: the last page's footnotes broke off,
or this page ends a sentence and the next begins in lower case. Without any of that, no rule can decide. Take these three lines, with a page's end before the third:

    The Government does not say that
    Congress has since repealed the Act.
    Smith was an employee.

The second may finish the first, and the third begin a new sentence. Or the second may be the last sentence of a footnote from the page before, and the third finish the first.
The characters are the same, and `"say that Smith"` must match only under the latter reading.

**A paragraph whose last line is full** is the same, character for character, as a paragraph that goes on, once a reader has dropped the indent. In a sample, that was most of the 30% of
`/p` misses that remain.

Two things could be fixed, and were not. A paragraph is parted by a page's footnotes if a sentence happens to end just above them, which needs one more kind of mark.
A word whose hyphen a reader has dropped, as in `ambigu` and `ity`, needs a dictionary.
