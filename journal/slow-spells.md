# Spells in which p99 passed the goal at half of capacity

## The problem

On 64 cores, 67167cc answered 2,250 real searches a second at most, but only 1,100 with p99 under 200 ms. At 60% of capacity there were
spells of 10 s to 2 minutes with a p99 of 300 ms or more. We had guessed at merges or training. To find out, every machine logged each
second its CPU by thread name, its idle and stolen time, and its page faults.

## Three causes

| Cause | How it showed | What changed |
| --- | --- | --- |
| A host withheld 60% of one gateway machine's CPU for two minutes | p99 went from 100 to 350 ms and writes' from 90 to 600, with every shard half idle. Both came back in the second that the stolen time ended | The client weighs gateways by their speed, and the metrics have `node_stolen_seconds` |
| Two of a partition's three replicas merged at once | 0.8 of a core for each of two indexes, for 15 s | [One large merge at a time, at different moments](merging-by-demand.md) |
| Cores stayed idle while searches were shed | Search threads had 4.5-5.7 of 8 cores, with 0.5-2 idle | [Threads start on the emptiest core](idle-cores.md) |

We had blamed the third on gateways herding to one replica. It was the guest kernel, which woke threads on busy cores.

## Choosing a gateway

The Rust client took gateways in turn, so a starved one kept a third of the searches. Choosing the fewest requests in flight would leave a
gateway that is four times slower a ninth of them, by arithmetic, and p99 needs under a hundredth. So each gateway's share falls with the sixth
power of its typical time, down to 1 in 200. The typical time is a mean of logarithms, so one `exact` scan turns nothing away.

A unit test shows the shares. **The gain was not timed on a cluster**, since a host's theft cannot be ordered. The Python client still takes gateways in turn.

## A stall that was not explained

While a shard caught up after ten minutes away, all three fleets' writes stopped for 8 s, and searches went on. No gateway logged a slow step of a write,
so the bodies had not arrived. The load's machine was losing 15-35% of its CPU to its host, and had two shorter stalls in the same run. We replaced it,
and saw no more. That points at the machine, but does not prove it.
