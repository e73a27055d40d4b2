# Refilling a voter over thin links stalls writes

**Found by** a scenario that began to fail now and then, and a second reading of it.

**How it shows.** Two voters have links of 1 Mbit/s, and the third returns with an empty disk. Writes wait 3.5 s on average, and get 503 after 10 s in about one run in 60. A retry succeeds.
With wide links, or with the node left dead, they resume in 1.4 s. 72ac674 does the same.

**Cause.** Three things filled the link, and heartbeats waited behind them until the groups elected again.

1. The leader sent up to 300 entries in one message, on the connection that carries heartbeats. An election threw the whole message away.
2. The refilled node fetched the same deletes a second time, as records for its batch store, on that connection too.
3. A barrier that is not settled asked every voter again each 50 ms, and a gateway starts 25 barriers a second even when idle. Once they were slow they
   overlapped, and their answers alone took about half of the link: 2.5 MB from each thin voter in under a minute.

**Fix.** Committed entries and snapshots go in parts on the bulk connection. Each part is sized to cross in 40 ms beyond the link's round trip, and the sender rests as long after it.
A message has about 128 KiB of entries at most. A voter takes records from its own replica. A barrier asks a voter that has answered in full again only after 400 ms.

The scenario refills 700 kB of deletes, and makes a delete every half second. These are simulated times, from one seed:

| Build | Slowest delete | Ready after |
| --- | --- | --- |
| Parts alone | 9 to over 10 s | 13-16 s |
| With records from the own replica | 3.8 s, or over 10 s if the refill began 3 s later | 10 s, or not in 125 s |
| With rests, shorter messages and calmer barriers | 0.09-0.10 s | 12 s |

The last three changes were made together, so their shares are not known.

**What failed.** The first guess was that pacing Raft would be enough, and the table shows that it was not. The first pace also took its quickest part for the round trip.
On a thin link that part is mostly its own bytes, so parts came out at 10 kB in place of 5. The round trip now comes from the voters' greetings.

**Cost.** A refill takes only half of a wide link too.

**Test.** `a_refill_over_thin_links_leaves_writes_their_usual_pause`, and `parts_follow_the_links_speed_whatever_its_round_trip`.
