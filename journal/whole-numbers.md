# Numbers that match whole

## The problem

Punctuation only separated words. So `§ 10(a)` was the phrase "10 a", `"$1,000"` was "1 000", and `§ 54` found `§ 20-54`. After `NOT`, each lost hits silently.
Testers counted that half of the hits for ten subsections lacked the subsection.

Three things had to stay. Plain words' BM25 is defined on the words as they were. Searches and writes may get no dearer. And texts are to be stored as word codes, with one code for each gap and its marks.

## Options

Only the last was built. The others were dropped by reasoning.

| Option | Why not |
| --- | --- |
| Make `1,000` and `10(a)` single words | It changes lengths and frequencies, so every plain word's score. `§ 10` would need a second word to find `§ 10(a)` |
| Add such words beside their parts | Lengths change again, and the vocabulary grows by every amount |
| Check each hit against its text | A count would unpack every candidate, and positions exist to avoid that |
| One mark for "no space before it" | It can't tell `1.500` from `1,500`, nor a range from a section. And `§ 10 (a)` has a space |
| **Marks in two strengths** | Chosen |

A *sign's* mark says what is written, and a query that writes the sign demands it. `Continues` says that a number surely goes on, and forbids a match to begin or end there.
The two are apart because some signs have two readings. The `4` of `at 113.4 The` gets only the first, so both `"113.4"` and `"at 113"` find it.

The query goes through the same reader as a filing, and demands only marks that its own words got. So no table says what each form of query needs.

Marks are stored as they were, as the positions of reserved words. Nearly all follow from a word's gap, so a gap's code can carry them. There are 32 now, which fills the 32 bits that the code's table has for them.

## Choices that could go either way

| Choice | Reason |
| --- | --- |
| `"$1,000"` needs a `$` or `dollars` | Otherwise `"$5"` finds nearly every opinion |
| It finds `$1,000.00`, whose `00` is an aside | It is the same sum, and 0.5.0 found it |
| `"1.00"` needs its `00` | It was optional at first, and then found every `1`: 69% of the hits for numbers lacked the form |
| `"$1,000"` does not find `$1000` | That would be a new spelling, with a word that scores |
| A bare `500` among plain words stays a word | The contract says that any one word is enough, and a year would give every such query a condition |
| A reporter's citation demands nothing | `410 U.S. 113,120` lacks only a space, and these are the commonest citations |
| `§ 2000e` does not find `§ 2000e-2`, but `Rule 14` finds `Rule 14.1` | The first two are different sections. A rule's point is a part in some courts and another rule in others |
| `.38 caliber` is not a fraction, but `.5 percent` is | People search for `38 caliber` |
| `section 552 of title 5` is the United States Code's, with no name | Congress writes it so. A state's law that does the same is a wrong hit |

## Other orders, and marks

A federal citation is now one pattern for each order of its parts. `sections 47 and 380 of title 28` has any number of words between the two numbers, so the reader marks both, and the pattern leaps from one mark to the next.

A word can have only one pair of readings, so `[q]uali-` `fied` could not have those of both its bracket and its hyphen. The bracket is now folded into its half. `de-` `mand[s]` also gets `demand` as an aside, which a word finds, and a phrase that ends in it does not.

`Start Printed Page 5` is passed over only on a line of its own. Inside a line it begins with an ordinary word, which the fast path reads without a look.

## The grammar

`Hishon v. King & Spalding` has the shape of `Roe v. Wade & Blackmun`. One capitalised word after the last party is now taken as part of it, unless it is a legal subject or the party is a state or a company.
That reading finds more, and the warning `two_readings` comes with either.

`ju(brennan) NOT privacy` was refused because a filing with no word of the query has no score. It is now listed, as a field alone is. A receipt must know that, since a list's cursor names a filing.

## Figures

[`benchmarks/whole_numbers.py`](../benchmarks/whole_numbers.py) judges a real cluster's hits by regular expressions. The rules and those expressions were tuned on part 0 of the Supreme Court's opinions.
These are the figures of part 3, with 4,821 opinions and about 150 queries of each kind, before anyone had looked at it.

| Kind | Hits in 0.5.0 | Wrong | Hits now | Wrong | Not as the query writes it | Missed |
| --- | --- | --- | --- | --- | --- | --- |
| `§ 10(a)` | 4,634 | 69% | 1,358 | 0.29% | 2.2% | 0.08% |
| `§ 8(a)(3)` | 566 | 9.9% | 511 | 0.20% | 3.7% | 0 |
| `"$1,000"` | 42,365 | 93% | 3,135 | 0.13% | 4.8% | 0 |
| `"1,000"`, `"2.5"` | 5,037 | 38% | 3,116 | 0.10% | 1.7% | 0.07% |
| `"5 percent"` | 352 | 16% | 297 | 0.34% | 3.0% | 0 |
| `§ 20-54` | 421 | 32% | 279 | 1.08% | 6.1% | 0 |

A hit that is not wrong, and not as the query writes it, has a form such as `$1,000.00`, `1,000 dollars` or `§ 8(a)(1) and (3)`.
The last row's wrong hits led to a further change: a colon had the dash's mark, so `§ 1-7` found a treatise's `§ 1:7`.

Part 4, with 4,798 opinions, was then run once on that change (`ce114859`), before anyone had looked at it.

| Kind | Hits | Wrong | Not as the query writes it | Missed |
| --- | --- | --- | --- | --- |
| `§ 10(a)` | 1,446 | 0.35% | 2.8% | 0.21% |
| `§ 8(a)(3)` | 488 | 0 | 3.7% | 0.21% |
| `"$1,000"` | 3,152 | 0.10% | 4.2% | 0 |
| `"1,000"`, `"2.5"` | 3,245 | 0.06% | 1.9% | 0.03% |
| `"5 percent"` | 344 | 0 | 3.2% | 0.30% |
| `§ 20-54` | 241 | 0 | 4.2% | 0 |

A tester's own inputs led to two more marks. `½` is no word, so `"$5"` found `$5½`, and a section of a title of the C.F.R. passed for the United States Code's.
Making the fraction a word would have changed scores. With both marks, part 5 had at most 0.29% wrong and 0.40% missed in any kind, and neither among 272 hits for `§ 20-54`.

`"5½"` then still found `5¼`. Five more marks are the bits of the sign's place among the 18 that Unicode has, and only a query with such a sign reads them. One mark for each would not have fitted.
A page mark between a number and its `$`, `dollars` or `percent` hid the unit. The reader now looks past it.

Tuning showed one wrong guess: that a header ends a citation. In `Pp. 6-10.`, a header and `(b)`, phrases pass over the header, so the stop before it must be remembered.

### Cost

| | 0.5.0 | Now |
| --- | --- | --- |
| Instructions in the text and keyword crates, to build and merge a short filing (Cachegrind) | 51,800 | 55,100 |
| Segments of 200,000 short filings | 160.13 MB | 160.35 MB |
| µs a search: words | 177, 212 | 186, 249 |
| Connectors | 237, 302 | 299, 327 |
| Phrases | 79, 118 | 82, 124 |
| Citations | 86, 117 | 89, 146 |
| Quotations | 63, 99 | 62, 70 |

Searches are the least and the median of nine alternate runs of the keyword benchmark, on those 200,000 filings. The machine was saturated, and plain words, whose code is unchanged, moved by 17%. So these show only that nothing doubled.
Citations are probably a little dearer, as a federal one looks up more words and marks. Cachegrind could not count searches: the benchmark crashes under it when it first reads the clock.
