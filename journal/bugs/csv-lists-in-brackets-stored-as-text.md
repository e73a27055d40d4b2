# Lists in square brackets were stored as one text, and seals missed them

## Found by
An independent test of the tools.

## How it showed
DuckDB saves a list in CSV as `[24-1138, 24-1139]`, and pandas as `[12345, 12346]` or `['Lynch', "O'Connor"]`. Import stored each as one text.
`seal --where docket=24-1138` then succeeded, and the filing was still shown. Python's tuples and R's `c("a", "b")` passed too. 0.2.0 does the same.

## Cause
Import knew two spellings in square brackets, and had a separate rule for braces.

## Fix
A field that is wholly within one pair of brackets is refused until its column has a type. `bracketed-list` reads the items, so that the user need not edit the file.
`list` still refuses such a cell unless it is JSON: someone with `[Lynch, Stahl]` would give that type first, and must not get one item. `plain-list` keeps brackets as text.

## Test
`formats::lists`.

## Cost
A column with a remark such as `[Redacted]` or `(a)` needs its type.

## What failed
0.3.0 tried to tell lists from remarks by quotes, digits, capitals and a few words such as `redacted`. Of the short passages in square brackets in real opinions,
it refused 339 of 2,686. Yet it passed `[Lynch]` and `{breach of contract, tort}`, which have the form of `[Redacted]` and `[Sealed by order, see below]`.
No rule can tell those apart, so the rules were deleted.
