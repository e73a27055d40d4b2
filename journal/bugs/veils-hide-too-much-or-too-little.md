# Veils hid too much, or too little

Five faults were found by reading the new seals by filter, and each was then shown on real processes. None was in a release.

| Fault | Cause | Fix |
| --- | --- | --- |
| A read under a hold gave a sealed draft's vectors | A read names one index's commit, so it went by the newest text, which was public | Replaced vectors go by the readable keyword commit that is nearest in time |
| `"imported": true` deleted the matches for ever | The request's default `sweep` overrode the rule's origin | Only a cluster's own rule deletes |
| Importing a cluster's own file hid a later correction | The export had widened the veil to its whole revision | The importer widens, and only another cluster's veils |
| An import left a draft shown, under a filter of two dockets | The sweep kept only the values of the filing's last draft | It makes a veil for each set of values in that revision |
| A batch of 10,000 puts under 26 overlapping rules of about 30 fields took the log nodes from 190 MB to as much as 1,070 MB | Each rule left its own veil | A put leaves one veil |

## What failed
The first fix for held reads applied to every read, and the store's random histories refused it: they read all three indexes at one
view, whose text must decide. So a read now says whether a client named its commit. A replica that has not yet applied the new vectors
still gives the old ones, as it would to a search. Going by the time at which the public text arrived was rejected on paper, because a
correction that keeps its revision also keeps the draft's time.

That lagging replica was a leak all the same: it gave a sealed draft's vectors to a read under a hold, once it had the public text. It can't know that new vectors are coming. Making it wait for the barrier's
commit would stall held reads whenever an index lags, and a refusal would starve, since each attempt gets a newer barrier. So every read that names its commit now goes by the text of that time.
A hold on the draft then withholds vectors that the correction uses again, as a search under that hold withholds the filing.

## What can't be fixed
A file may say that a filing had no correction, while the importing cluster holds a public put of that revision. That put is either the
text from before the filing entered the docket, or a correction from after the export. These are
[cases D and E](../seals-as-facts.md#what-no-design-can-do), and the put is hidden. If the file says that there was a correction, the put is shown.

## What found nothing
Three random histories of 125 to 157 steps ran on nine processes, against a model of the docs. They mixed puts, seals, lifts and holds with
kills, empty and old disks, lagging replicas and an upgrade from 0.3.0, and ended with a restore and an erasure. Nothing sealed was
shown or left in a file. In one, receipts withheld two hits that the model showed. The model ignored the revisions of a hit's vectors. With that corrected, two runs of over 100 steps agreed with it.
