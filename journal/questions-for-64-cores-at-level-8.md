# What the 64 cores are asked at level 8

These were written before any machine was borrowed. One machine holds a single copy of the 20 million documents, and has no network and no hosts of unequal speed.

1. With the cheaper searches and a guided build, does 6,000 a second count for 30 minutes on 64 cores? If not, which rate does, and how many copies make 6,000 count?
2. Where does the time go now?
3. At 60% of that rate and at full size, what do Dump, Mass seal, Drift, Loss, Empty disk, Flood and Zone each cost alone?

The smallest cluster that answers them is the 64 cores of the target, and two machines of 8 cores for the load.
