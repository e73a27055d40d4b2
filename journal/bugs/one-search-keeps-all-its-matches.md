# One search took memory for all that it matched

## Found by
A model that fixed [the rush of collapsed searches](collapsed-searches-fill-memory.md).

## How it showed
A budget bounded searches together, but one alone always ran. In the store's test, a facet took 72 bytes for each filing and a look-up 277. Lists of values multiply that.

## Cause
A sort or facet made a key for each of a segment's values, a collapse kept every group, and a look-up sorted every row that it found.

## Fix
Each has about 270,000 at hand at once. Rows are divided into lots by their number of values, and groups into shares by their hashes. A look-up keeps its best rows, and goes through the matches again if those give too few. What is left is 5 to 20 bytes a filing.

## Test
The store's `memory_of_searches.rs` counts the heap, and compares each answer with that of a store with ample memory.

## Cost
A collapse of over 270,000 groups reads its fields once more.
