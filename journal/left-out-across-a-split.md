# The same documents left out, however the cluster is split

## The problem

While an index holds next to nothing, a partition found the documents left out in a pass of its own, which it stopped by its own rows. A parent that was above that threshold and its children below it so missed different
neighbours, and `left_out` differed in [3 of 7,680 counts](one-dense-rule.md).

## Options

| Option | Result |
| --- | --- |
| One pass always | Equal by construction, but with no threshold it looks up every row's document: 237 ms at a million documents, [as measured then](intersect-before-top-k.md) |
| Ask again in one pass, only if some candidate ranks among the documents left out | Cheap, since otherwise the dense count is the number of candidates either way. But `left_out` counts the union with the keyword stage's, so it matters *which* neighbour was missed. Not built |
| Make the second pass exact | The parent's pass is still approximate, and may miss what the children then count. Not built |
| **Find the best of those documents by an exact scan, and then make the usual pass over them and the rare ones** | Chosen. That pass judges each row by itself and stops by the eligible rows, so it lists what a pass over all rows would. The scan has a threshold, so it looks up few documents |

The scan keeps twice the number of candidates, since the usual pass may miss some. The lists would differ only if it missed over half, at a depth of at least four times theirs.

## Result and cost

The lists are equal in 600 searches of a hold across a split, and in all the searches that compare 1, 2, 3, 8 and 32 partitions.

Such a search now costs an exact scan of the partition's vectors, where it cost an approximate one. That was not timed. It happens only while at most 16,384 of a partition's documents can be hits, of over 65,536.
