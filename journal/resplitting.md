# Old filings move to new rules for words by themselves

## The problem

A row kept the rules that it was put under until its writer put it again. So each release had to keep every earlier set of rules, and a fix reached no stored filing.
With the [sixth rules](text-from-pdf-files.md), that would have been six sets for good.

## Options

| Option | Verdict |
| --- | --- |
| Split again during merges | Replicas merge at different times, so they would score one commit differently, and holds would change |
| Have a client read each filing and put it again | All the text would pass through the log. The put would need a higher stamp, and could then undo a correction |
| A directive that names a range of keys, as a codebook's does | The sender must keep its place. A range's size in bytes is unknown, and each step leaves a little garbage in every file |
| **A directive that says "your oldest rows, up to this size"** | Chosen |

Only the last was built. The order is by birth and then by key, which depends on the commits alone. There is no position to save, so a crash, a second sender or a repeated
directive needs no handling, and old rows that a restore brings later are found too. Rows die one file at a time, so each file is rewritten few times.

Each partition has its own sender, since only its replicas know whether it has old rows. A step is 2,048 rows or 1 MiB. The sender then rests twice as long as the step took,
and waits until every ready replica has applied it and has room for holds.

## What needed care

- Keyword commits are applied several at once, but a step reads published rows. So its commit waits for those before it. Otherwise a replica that was catching up would choose other rows.
- A row's rules are the first byte of its text, which is seldom in memory. A small section, `k.rules`, now lists the old rows. A file without it has only old rows.
- The stored frame is copied as it is, so nothing is compressed again.
- Rows that another index has sealed move too. They count in the statistics, and whether they are sealed yet differs between replicas.

## Measured

0.3.0 loaded 2,360 filings (35 MB) into two partitions of two replicas, and gave a hold, a receipt and a backup. An unoptimised build of this version then resplit them in 10 s,
while a shard or a log node was killed about every second and filings were corrected. Keyword lag, sampled at each kill, was at most 110 ms.
The old hold, the receipt and nine holds placed meanwhile kept their hits, scores and snippets, with each shard down in turn. Afterwards six searches gave the same bits as a fresh load,
and so did restores of the old backup and of one made just after the upgrade.

It has not been run at the target's size or load.

## Cost

A hold from before the move keeps every old row, so the keyword index takes twice its disk until that hold ends. The earlier rules can be deleted only by a release that need not serve such holds,
nor restore such backups as they were.
