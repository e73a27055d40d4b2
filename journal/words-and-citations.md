# Broken words, citations and other services' syntax

## The problem

Queries gave wrong answers without an error. `license -patent` ranked patents first, `42 U.S.C. § 1983` matched 1,108 of
2,000 real opinions where 89 cite it, and phrases were missed across page marks and line-end hyphens. Those opinions have
13,929 starred numbers, nearly all page marks, and 4,215 hard hyphens at a line end before a lower-case letter.
Stored rows had to keep their words, because a delete reads the text again and holds must replay.

## Hard hyphens

| Option | Outcome |
| --- | --- |
| Join the halves | Loses `contribution` in `defined-` `contribution`. 3 of 50 sampled breaks were true compounds |
| Decide with a dictionary | The dictionary becomes part of the stored format, and names are not in it |
| Put the whole at the first half's position, and let phrases skip the second | `"well fact"` would match `well-` `known fact` |
| **Give the whole a position between the halves, and mark it** | Both readings match, and no false phrase does |

Each word still has one position, so lengths, merges and position widths are untouched. Marks are lists under reserved
words, as sentence starts are, so old rows simply have none. Page marks use the same means, and stay words: a wrongly
recognised one then loses nothing. The opinions grew from 4,853,647 words to 4,856,642.

Making `and` optional in a phrase was rejected, as `"cease and desist"` would match `cease, desist`. `&` and `§` are marks.

## Scripts without spaces

A dictionary segmenter would tie stored rows to its data, and misses a word that it cuts differently in the query. Single
characters matched as a phrase miss nothing. A query also carries each run as one word, which is how old rows have it.
Single characters are stored with a suffix so that they never score in old rows.

## Citations

A bonus for the phrase would break the score bounds that the search skips rows by. Withholding the words' score where the
phrase is absent only lowers scores, so every bound holds and a citation alone scores as it does in quotes. The price is
that a short filing with the query's other words can still outrank a long one that has the citation.

We promise both that a citation ranks above its scattered parts and that scores are exact BM25. Three ways to make
the first absolute were weighed, and none was built. A bonus, or a discount on the other filings, gives scores that are not BM25.
Requiring the citation of keyword hits keeps the scores, but drops filings that have only the other words, where any one
plain word is to be enough. So the parts earn nothing, and the other words keep their exact worth.

## Lists, headers and reporters' names

`42 U.S.C. § 1985` missed `§§ 1983, 1985`, `5 U.S. 1` found `5 U.S. (1 Cranch) 137`, and headers broke phrases. The opinions
have about 1,600 later members of lists, 1,660 slip opinions' headers and 11 reporters' names in parentheses.

| Option for lists | Outcome |
| --- | --- |
| Read the citation as `"42 U.S.C." +10 1985` | Finds years, and other titles' sections |
| Repeat `42 usc` in the index before each member | Changes lengths and counts, and so every score |
| **Mark the first and the later members, and let a phrase jump from one to the other** | Words stay as they are |

The usual number after `§ 9,` is a volume, as in `78 Stat. 997`, so the words after a number decide. In a model-read sample
of 115 marked members, three were wrong, all tax regulations such as `§ 1.167(a)-2`; a dash now joins only subsections.

The guess was that a header without a form feed cannot be known. In the opinions, all 916 form feeds are in one court's
files, and the 1,660 headers have none, but two fixed shapes. Dropping a header's words would lose the docket
number that only its stamp has, so they are asides. That alone made `"federal court"` match `federal`, a header that ends
in `Opinion of the Court`, and `statute`. So a phrase passes over all of a header or none.

Rejoining a word across a header adds a word, and a delete reads the text again. So these are a third version of the rules.

Lower-case operators follow the rest of the query. Reading `but not` as an operator everywhere would spoil the 328 places
where the opinions have it as prose, and reading it as words ranks first what was to be left out. A terse query is refused.

## Unicode

The compiler had Unicode 17, and the guess was that the ICU4X data already in the build matched it. It has Unicode 18, and
differed in 32 ranges of new letters. With those masked, a digest over every assigned plane equals that of the first
rules as built on the standard library, and all words and boundaries of the 2,000 opinions agree.

## Prose

Of 19,029 real paragraphs that parsed before, 10 are refused, 4 exclude one of their own words (`Teague -barred`), and 330
bind dense hits through a free-standing `&`. A first draft also took `service:[3]` for a field and `-(1)` for an exclusion.

## Speed

Nanoseconds a word to split the opinions on one core of a busy machine, best of nine passes:

| Text | With marks, before | After | Words alone, before | After |
| --- | --- | --- | --- | --- |
| Lower-case words and spaces | 12.1 | 12.1 | 11.5 | 11.9 |
| ASCII with its punctuation | 24.1 | 24.2 | 17.5 | 18.3 |
| As published | 24.6 | 24.0 | 17.7 | 18.2 |

The first draft was 13% slower with marks. Skipping `, ` at once, and judging sentence ends on bytes with no allocation,
won that back.

The third rules must look at every number and line start. Their first draft took 53% longer on the opinions as published,
and 38% on the same text as passages without line ends. Sorting each gap by a table, and keeping the place of the next form
feed, brought that to 19.4 against 23.2 ns a word as published, and 19.3 against 20.2 as passages, measured the same way but
with runs of ordinary words read together. Words alone, and lower-case text, take as long as before.

## Memory

A snippet kept every match of every phrase: 16 bytes times four million times 43 in a filing of zeros. `OR` groups and
chains of connectors had the same fault, with or without snippets. Dropping places that lie inside others is not exact,
as the two sides of a connector may not overlap. So crowded places are packed as bits, one set for each length.
