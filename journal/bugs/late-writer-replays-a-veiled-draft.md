# A late writer's replay showed a veiled draft

A public draft enters a sealed docket under the same revision, which leaves a veil. The cluster is restored and opens. A writer then starts late, and sends the draft again with an old watermark.
The draft gets a stamp above the veil's, and a test on real processes showed it in searches.

[The restore's own wait](restores-and-veils.md) covers only the writers that it hears of. Under an ended seal a late writer closes the cluster again, and now it does so under a veil.

| Option, weighed on paper | Verdict |
| --- | --- |
| Call it a limit | It is none, since the watermark announces the replay |
| Close for every late writer once the cluster has a veil | Loading an archive would lock analysts out, though it touches no veiled filing |
| Close only for veils from before the restore | The replay renews a veil's stamp, so a second late writer would get through |
| Look up each put as screening does | Every batch of a backfill would wait until the last one is applied |
| **Look up the veils at whatever commit is readable, and only the veiled filings as screening does** | Chosen. Shards note veils ahead of applying |

While a keyword writer is behind the last import, restore or recovery, a batch without a current watermark pays a barrier and a call to the leader. If the cluster is open it also pays that look-up,
and gets 503 if a partition has no replica. We did not time this. A true correction from such a writer closes the cluster too, since nothing tells it from the draft.

A new writer's old watermark is now saved first even if another writer is behind already. Otherwise that one could catch up, and open the cluster, before the batch landed.

## An import showed the draft too

Random histories on real processes were moved to a second cluster, and every text that it showed was compared with those that the first had sealed.
Two of 26 leaked. In both the seals went by file into an empty cluster, whose writer sent no watermarks. A corrected filing's veil arrives without its stamp, so it spares the draft as it does the correction.
Only ended seals closed a cluster at an import, and these histories had none.

| Option, weighed on paper | Verdict |
| --- | --- |
| Widen such a veil | It would hide the correction |
| Close after the veils are saved | A retry could not tell that they were new, and would leave the cluster open |
| **Close before a new one is saved, on the terms of an ended seal** | Chosen. It also covers a draft that a lagging writer delivered before the import |

Such an import now needs a replica of those filings' partitions. Its deletes and other veils are saved first.

The same runs found clusters that stayed closed with current watermarks, against what the refusal said. The backup still counted as a writer, as it does if a document was missing from it.
Only an admin can vouch for that, so the refusal now says so.
