# Lists in square brackets were stored as one text, and seals missed them

## Found by
An independent test of the tools.

## How it showed
DuckDB saves a list in CSV as `[24-1138, 24-1139]`, and pandas as `[12345, 12346]` or `['Lynch', "O'Connor"]`. Import stored each as one text.
`seal --where docket=24-1138` then succeeded, and the filing was still shown. Python's tuples and R's `c("a", "b")` passed too. 0.2.0 does the same.

## Cause
Import knew two spellings in square brackets, and had a separate rule for braces.

## Fix
One rule reads every cell that is wholly within a pair of brackets (`lists.rs`). Quoted items and numbers make a list in any brackets. Bare words, names and citations do in braces and square brackets.
With the type `list`, any other cell in braces or square brackets is refused too, unless it ends in a word such as `redacted`.

## Test
In `formats`: `a_list_in_any_brackets_is_refused` and `legal_text_in_brackets_is_no_list`.

## Cost
None of the real opinions' 6,000 field values is refused. As a harder trial, each short bracketed passage of their texts was taken for a cell.
That refuses none of 10,821 in parentheses, and 339 of 2,686 in square brackets. Most of those are numbers such as `[13]` or `[1964]`, which is also how a list of one number is written.
A few are like `[Hon. Mary M. Lisi, U.S. District Judge]`. Such a column needs the type `text`.

## What failed
At first any comma made a tuple of a parenthesis with quotes or digits, which refused `("Provided, That")` and `(11,470)`.

Without the type `list`, `[Lynch]` and `[breach of contract, tort]` are still text, as they have the form of `[Redacted]` and `[Sealed by order, see below]`. One clearer cell refuses the whole file.
`a_list_of_one_name_in_square_brackets_is_refused` is expected to fail.
