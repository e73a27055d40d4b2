# Import takes only styles that it knows

## The problem

Import refused a page if it predicted that a browser would hide some text. It had its own nesting of HTML, its own selectors, and a list of ways to hide.
Each tester found another way: `right:9999px`, a translation, SVG's `fill`, white ink carried over by an unclosed `<font>`. A list of ways to hide can't be finished, since CSS grows.
The home-made selectors also joined two words under a rule with `>`.

## Options

| Option | Result |
| --- | --- |
| Add each new way to the list | Three rounds had done so. Not tried again |
| Refuse every light ink and dark background, with no tree | Not built. It would refuse a table's white header on navy, which Word, Google Docs and EDGAR all write |
| The whole cascade, with specificity and layers | Not built. That is predicting again, and a mistake in it shows hidden text |
| **A list of what is harmless, on html5ever's tree and Servo's selectors** | Chosen. An unknown property or value refuses the page by name. All of a sheet's rules that reach an element count, so none need win |

The layout still runs on html5gum's tokens, because XML must keep its order and its empty elements. The tree is built from the tokens' numbers, which is how the two meet.

## Figures

The pages are the HTML files under 6 MB in the repositories of edgartools (EDGAR filings and SEC pages) and CKEditor 4 (pastes from Word, LibreOffice and Google Docs). Every other file was used for tuning, and the rest are below.

| Pages that load | Of | 0.5.0 | Now |
| --- | --- | --- | --- |
| EDGAR | 196 | 73 | 104 |
| The same, less those with a sheet in another file | 123 | 73 | 104 |
| Word, LibreOffice and Google Docs | 131 | 121 | 120 |

Four pages that 0.5.0 took were refused. One has a picture behind its text. Three had harmless styles that the list lacked (`border-image: initial`, a stroke of no width, `text-line-through`). Those were added after this count.
Most of the gain is from leaving out inline XBRL's hidden header, and from taking a logo that is alone in a footer's frame.
Of the refusals that I opened, most were right: companies put white or tiny text behind their logos and charts. A placed picture is still refused even where it covers nothing, since only a layout could tell.

1,936 Supreme Court opinions from CourtListener give the same text as before.

## Wrong guesses, and costs

- The review expected 650 lines fewer. The folder grew from 1,725 to 2,068 lines, with Word's run properties, fonts of signs and XML's footnotes. A list of the harmless is no shorter than a list of the harmful, if it must take EDGAR's pages.
- A negative `z-index` looked sure to hide. One publisher gives it to every page's header, which nothing overlaps.
- Zero-width spaces fill EDGAR's hidden cells, and had counted as text.
- html5ever's time grows with the square of the depth, so depth and nodes are bounded.
- Two inputs left the tests. They hid text only when read as XHTML, with a `div` inside a `p`. A page is now read as HTML.
- The tree costs time. It was not timed in a release build.

## Against a browser

A model that had not written the rules wrote 158 pages, each to hide one word. Chromium drew each twice with different words, and 122 gave the same picture. Import stored 63 of those words.
The list of harmless properties had held. The misses were in how known ones combine: a box that cuts off another, a column's background, and `000000` read as a length.
Word's and OpenDocument's named styles were not read at all. Those kinds are now refused.

Room beside a `span` parted no words. That was common: of 380 files of edgartools, the same 207 load before and after, and 50 of them gain a space, mostly after a list's bullet or number.

31 of the 158 pages were still stored when last drawn, and one of those has been mended since. They hide text by layout alone, such as a box of no height whose text a later box covers, or by broken markup, or they have a title or a closed `details`.

## Overlaps, numbers and disputed fonts

A negative margin, a shift or too little height was harmless by itself, and so was a background. Together they hide text. They are now taken only
when they are apart, counted in texts, with one for each 8 pixels of the shift. Text may hang 50 pixels off the left of the page, where it could hang 100.

The table counts pages that still load, of those that loaded before. They are edgartools' HTML files under 3 MB, all distinct pastes from word processors in CKEditor 4, and every 300th of CourtListener's Supreme Court opinions.
The rules were tuned on these, and none was held out.

| Rule | EDGAR, of 207 | Word processors, of 799 | CourtListener, of 208 |
| --- | --- | --- | --- |
| An overlap and a cover anywhere in one page are refused | 204 | 793 | 208 |
| Within eight texts, whatever the shift | 206 | 793 | 208 |
| The same, and text may hang only 10 pixels off the page, about a browser's margin | 199 | 726 | 208 |
| **Within the shift's reach, and 50 pixels** | 207 | 793 | 208 |

The six have text about 76 pixels left of the page, where Word has a margin and a browser has none. The page that eight texts refused sets its footnotes' numbers with `margin-bottom:-9pt`.
So two limits stay, since ending them refuses ordinary pages: a short word that hangs up to 50 pixels off the page, and an overlap whose two sides are far apart in the source, as in a table's rows.

- A list's numbers are now stored, which changed 102 of those texts.
- Numbers from `counter()` were first left out, on the guess that they need the whole cascade. They don't: Google Docs gives each list one rule, so it is enough to count where rules agree and refuse where they don't. No page here has one, and the test's page is written after Google's form.
- What followed a `<!--` with no end was stored, as a remark. It is now refused.
- Of two rules' fonts the later had counted, which turned English into Greek. If they disagree about a font of signs, the page is now refused. That refused no page here.
- A bare `<script>` with no end was taken for a remark in angle brackets. It is now refused, as is any other element that hides its text.
- The two inputs that had left the tests are back. A page that declares XHTML, and nests well, is checked in both readings, which doubles the work on its styles.
