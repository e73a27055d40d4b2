# The Code's edition hides a citation

Fixed by the [sixth rules for words](../text-from-pdf-files.md), as the second attempt below had it.

## Found by
An independent test of the core.

## How it showed
`18 U.S.C. § 1001` misses `18 U. S. C. (Supp. V) § 1001` and `18 U. S. C. (1940 ed.) § 1001`, forms that the United States Reports used around 1950.
The 2,000 real opinions have 47 such citations, and 44 are missed. 0.2.0 does the same.

## Cause
The edition's words stand in the citation's phrase. Only a reporter's own name in parentheses is an aside.

## What was tried
Both were built, and run on the 47 citations. Neither was kept.

| Attempt | Found | Why not |
| --- | --- | --- |
| In `spelling.rs`, an optional slot after a code's name, with 5 supplements and 16 editions | 45 | It applies to filings under every version of the rules, so a search that 0.1.0 or 0.2.0 holds would replay with other hits. A citation of the Code also has 42 terms in place of 19 |
| In `interruption_end`, an aside of a short parenthesis before `§` that begins with `Supp` or has `ed.` | 46 | It changes stored marks, and so needs sixth rules, keyword content 6, and a new protocol number to keep out nodes that can't read it. That migration was not built |

The second is the right fix, with the next rules for words. It does not help a filing until that is put again.

## Test
The text crate's `printed.jsonl`, on the text and on the index.
