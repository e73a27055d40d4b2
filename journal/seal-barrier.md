# Sealing does not wait for the view

## The problem

A filing that one index has deleted must not be shown, although the other two still hold it. Pinning does not give
that. A view from before the delete holds the filing in all three indexes, and there are many such views: a cursor, a
hold, a replica that is a little behind, or an index whose shards are applying a minute late.

## Options

Only the last was built. The others were weighed by argument.

| Option | Verdict |
| --- | --- |
| Pin no older than the last delete | Deletes arrive thousands of times a second, so every search would wait for the slowest index, and no cursor or hold could be served |
| Acknowledge a delete once every gateway or shard has heard of it | One paused node would stop all deletes. Leases would bound that, but rest on clocks |
| Ask each index's leader for its newest commit | A deposed leader answers wrongly unless it first hears a majority, and searches would stop for every election |
| Ask a majority of the voters; gateways follow the deletes and drop the hits | The first design. Every gateway would take every delete. Sealing a query's best 1,000 would empty the shards' lists, so it also needed further rounds with exclusions |
| Ask a majority of the voters; shards note deletes ahead of applying | Chosen |

Deletes travel in the commit records, and puts in batches. So a shard can note a commit's deletes as soon as it has the
record, however far behind it is with the puts. The barrier then has to return only three commit numbers. A shard waits
until it has the records up to those, and tests seals where it tests eligibility, before the top k. Gateways never see a
delete, and a sealed filing takes no place in a list.

A cursor carries its first page's three numbers. A later page ranks under those, and fetches under a new barrier, which
can only remove hits.

## What it costs

- A write is acknowledged only once a majority has *applied* it, one round trip after Raft commits it.
  [voter-recovery.md](voter-recovery.md#what-the-barrier-needed) says why a commit is not enough.
- With no majority of voters there are no answers, even from shards that are sound.
- A search waits for the next barrier, which it shares with others ([waves-and-shedding.md](waves-and-shedding.md)). The
  barrier runs beside the first round of the search. In the [baseline](baseline.md), log nodes took 0.10 ms of a search's 5.9.
- A hold keeps every tombstone made since its commit, because a cursor on it may carry any later numbers.

## Evidence

- `a_delete_seals_at_once_although_its_index_applies_a_minute_late` holds the token index back 60 s on real processes, and
  deletes a query's best 1,000 there. The next search on each gateway has a full list without them, and so do a hold and an
  old cursor.
- The model check finds that each of three weaker rules lets a barrier miss an acknowledged write
  ([voter-recovery.md](voter-recovery.md#evidence)).
- With a gateway made to ignore the barrier, 19 of the [simulation's](simulation.md#does-it-notice-a-bug) 32 seeds fail.
