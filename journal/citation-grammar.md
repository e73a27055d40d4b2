# One grammar for citations and case names

## The problem

Independent tests on 6,057 real opinions found wrong answers that needed only plain use. `privacy NOT Roe v. Wade` matched 5,870, though only 480 have `privacy`,
because `NOT` took `Roe` and left `v` as a word to find. `410 U.S. at 153` matched all 6,057. `251 F. 412` missed `251 Fed. 412`. Nothing in an answer showed the reading.

The rules had grown one bug at a time, in five files, with twelve reporters' spellings. Each sign inside a name had its own special case in the lexer.

## The design

`crates/index/text/src/citations` has the grammar, and its `mod.rs` states it. Only queries use it, so its table can grow without a new stored format, and it serves filings of every age.

| Question | Chosen | Rejected, by reasoning unless a figure is given |
| --- | --- | --- |
| Table or shapes? | Both. A name counts if it is listed, is shaped like a reporter's, or is made like a code's | The table alone has one entry for all of California's codes. Shapes alone read 505 of reporters-db's 895 examples |
| A spelling that reporters share, such as `S.C.` | It finds only itself | Following every entry makes `93 S. Ct. 705` find South Carolina's `93 S.C. 705` |
| `&` and parentheses inside a name | The grammar runs over the whole text first, and the lexer passes over signs inside a citation | One more special case in the lexer for each form |
| A case name with no operator | It stays words | As a phrase it misses the case's own caption, `ROE et al. v. WADE`, and changes every held search for a name |
| A name with its citation | The citation must match, and the name only scores | Either one: every `United States v. Miller` would match. Both: an abbreviated party would miss |
| A citation in `understood` | Braces, which are punctuation | Quotes make it required, and change its score. Parentheses look like the user's own group of loose words |
| Old cursors | The list goes on with the spellings of the release that began it | Taking the old offset into the new list could skip or repeat hits |

`understood` is parsed again and compared before it is sent, and the text as sent replaces it if they differ. So it is exact by construction. A property test without that check
shows that well-formed queries don't need it.

## Results

The yardsticks are eyecite 2.7.8 and reporters-db 3.2.70. eyecite's citations are the different ones that it finds in the strings of its `test_FindTest.py`.
One counts as read if it is required when alone, and if `zzz NOT` it drops a text that has it, keeps `zzz`, and does not find its scattered words.
An earlier count, by another method, had 111 of 130, 0 of 26 and 492 of 894 for 0.3.0.

| Set | 0.3.0 | Now | Of |
| --- | --- | --- | --- |
| eyecite's full citations | 126 | 138 | 143 |
| eyecite's short citations | 0 | 20 | 20 |
| reporters-db's examples of reporters | 247 | 482 | 504 |
| reporters-db's examples of laws | 258 | 372 | 391 |
| reporters-db's variations, found by the standard form | 486 | 2,144 | 2,382 |
| Citations that eyecite finds in 500 real opinions, found by its standard form | 8,440 | 8,573 | 8,860 |

The table comes from the same database as the examples, and the first run's misses were looked at (it read 445 and 372), so those rows flatter the grammar.
In the last row no citation was lost, and nearly all that remain have a blank for their page.

Of 100,000 sentences drawn from 2,000 real opinions and sent as queries, 7 are newly refused, and none of the first 10,000. Each that found its own text, and is not refused, still does.
Of those opinions' 1,953 titles with a `v.`, put after `NOT`, 1,802 exclude just their case, 144 are refused, and 7 fall apart. Those are long captions, or several cases in one.

A million random runs of the grammar's words and signs were each read within 500 ms of CPU time, and all within 64 MB (`tests/fuzz.rs`).

## Cost

These are a thread's CPU times in microseconds, the best of three or five runs, at `opt-level = 2` on a busy machine. Ratios moved by up to a fifth between runs.

| Query | Parsing in 0.3.0 | Parsing now | With `understood` |
| --- | --- | --- | --- |
| `qualified immunity excessive force` | 14 | 14 | 15 |
| `410 U.S. 113` | 12 | 13 | 13 |
| `42 U.S.C. § 1983` | 25 | 23 | 23 |
| `warrant /s car AND search!` | 10 | 11 | 24 |
| `Roe v. Wade, 410 U.S. 113 (1973)` | 26 | 33 | 69 |
| A sentence with two numbers | 31 | 50 | 50 |
| The worst that was tried: a name, an operator and 250 citations | 2,200 | 11,100 | 17,700 |

Searches are for the best 100 of the 2,000 opinions, stored ten times over in five segments. The first two columns are from one run, and the third from a later one.

| Query | Old spellings | New spellings | And skipping a spelling whose words a filing lacks |
| --- | --- | --- | --- |
| `410 U.S. 113` | 396 | 500 | 424 |
| `466 F.2d 359` | 169 | 273 | 218 |
| `42 U.S.C. § 1983` | 6,253 | 7,013 | 4,695 |
| `28 U.S.C. § 1331` | 1,052 | 1,289 | 949 |
| `Fed. R. Civ. P. 56` | 410 | 2,475 | 1,822 |

The last is dearer because `Federal Rule of Civil Procedure` is made of common words. It finds 11 opinions for 7, so it stays. Having the sieve test the name's last word but one
([the patch](citation-grammar.patch)) left the ratio at 5.5, and was dropped. A stored term for each citation would remove this cost.

## What an independent test found

The counts are of 2,000 real opinions.

| Query | Found | Cause | Now |
| --- | --- | --- | --- |
| `pretext AND McDonnell Douglas v. Green` | 0 of 5 | People leave out `Corp.`, and the name was an exact phrase | A company's ending and `et al.` may stand before any `v.` |
| `custody AND Miranda v. Arizona Fifth Amendment` | 0 | A party was every capitalised word | A name with the signs of a legal subject is refused |
| `Libel & New York Times Co. v. Sullivan` | 1,990, where 30 have `libel` | The `&` was taken for part of the name, and dropped | It is `AND` between loose words, as in 0.3.0, which serves both readings |
| `commerce NOT "Gibbons" v. Ogden` | 1,964 | The `v` stayed a word to find | Refused |
| `speech NOT Fourteenth Amendment`, `tax NOT Proposition 13` | 434 and 658 | The second word became an alternative to `speech` or `tax` | These are provisions. Any other capitalised pair after `NOT` is refused |

Requiring only the word on each side of the `v.` would have mended the second row without a refusal. It was rejected because `United States v. General Motors` would find `General Electric`.
Of 30,000 more sentences, 7 are refused that 0.3.0 took.

## Wrong guesses

- Names were first compared by their letters alone. That made `Pac.` and `Pa. C.` one ambiguous spelling, and lost the commonest old name of the Pacific Reporter.
- reporters-db gives `At.` for the Atlantic Reporter and `App.` for Ohio's. Taken on trust, `5 A. 12` would find `Exhibit 5 at 12`. The script leaves such spellings out.
- Any operator at first let an unclear name be refused. That refused 43 of the 100,000 sentences, mostly pasted captions such as `RUST v. SULLIVAN, SECRETARY OF HEALTH AND HUMAN SERVICES`.
  An `&` between capitalised words, or an `AND` between words in capitals, no longer counts for a refusal.
- Braces were thought to be inert. But the rules for words don't see the volume in `{5 U.S. (1 Cranch) 137}`, so the grammar now reads that parenthesis itself.
