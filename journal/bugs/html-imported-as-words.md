# Import took HTML for prose, and phrases then missed it

## How it showed
Most of CourtListener's opinions come as HTML. Import stored them without a word, and the tags and entities became words within phrases.
The table counts the phrases that found their own opinion, among 124 real ones from `html_with_citations` in the repository brianwc/bulk_scotus.

| A phrase that runs across | Stored as written | Converted |
| --- | --- | --- |
| The italics of a case's name | 61 of 189 | 189 |
| A page mark | 30 of 267 | 267 |
| A footnote's number | 3 of 49 | 49 |

## When to convert
| Option | Verdict |
| --- | --- |
| Always | It would take words out of an opinion that discusses HTML |
| Only by option, and refuse otherwise | Safe, but the commonest real input would fail at first try |
| Convert a text that begins with a tag, and refuse other signs | Chosen. All 7,528 real texts in HTML and 49 in plain text passed with no option |

## Which library
html5gum, a WHATWG tokenizer, reads the tags and entities, and a small layout writes the text. A whole converter such as html2text was rejected by reasoning, and not run.
CourtListener cuts a text from a PDF into `<pre class="inline">` elements around each citation, which a general converter makes paragraphs of. It also knows no page marks.
A tokenizer builds no tree, so deep nesting costs nothing: eight kinds of broken markup, repeated 200,000 and 800,000 times, took at most 4.2 times as long at the larger size.

A browser's reading hides `<Burke failed to prove…>`, which a real opinion has. So a `<` is first escaped unless it begins a plausible tag.

## Checks
In those 7,528 texts, the letters and digits were the same, in order, as Python's `html.parser` gives. The project's tests are in `formats::markup`.

## Cost
CPU seconds of `import --dry-run`, which reads its input twice. Each is the range of three alternating runs on a busy machine, in a debug build with only the import crate and
the libraries optimised, so trust the ratios alone. They include the other changes to how values are read.

| Input | Before | After |
| --- | --- | --- |
| 100 filings of 60 words | 0.03 | 0.03-0.04 |
| 200,000 of those, as JSON Lines | 8.7-9.7 | 9.3-9.8 |
| The same as CSV | 9.2-11.3 | 10.9-11.5 |
| 3,101 opinions as plain text, 35 MB | 1.6-1.7 | 1.7-1.9 |
| The same as HTML, 40 MB | 1.9-2.0, unconverted | 4.4-4.6 |

## Limits
Style sheets are not read, so text that one hides is kept. An XML element that is not known parts words, but ends no paragraph.
