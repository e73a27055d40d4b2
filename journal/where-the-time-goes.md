# Where the time goes on 64 cores

## The questions

One machine holds one copy at most, with no network and no other tenants. These need the full cluster:

1. What rate do 64 cores answer now, and what is the least time that this hardware could need?
2. Shards have shed searches while their meters showed 70% of their cores in use. Where is the rest?
3. Does a run of 30 minutes count, now that the disk's reserve is smaller and the checker follows drifting clocks?
4. What do a killed, a slow and an empty shard cost at 60% of the highest rate?

The smallest cluster that answers them is the 64 cores themselves, and two machines for the load.

A fifth needs more machines: does the brief's rate of 6,000 count for 30 minutes on any cluster? Three copies answer 4,700 at most, so six should hold it with a third to spare.
