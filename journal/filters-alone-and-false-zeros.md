# A filter alone, and zeros that mislead

## The problem

`{"filter": {"docket": "24-1138"}}` got 400. People then tried `"text": ""` or `"*"`, and got a total of 0, because a
query with no terms matches nothing. `--where cuort=scotus`, `court=CA1` and `filed=2010` also gave a plain 0. An analyst
can't tell any of those from a finding. The console itself listed courts by sending a made-up vector.

## Listing by a filter

The sorted search already lists any selection to its end, so a filter alone is a sorted search. The choice was its order
when `sort` is absent. Newest first suits lawyers, but assumes a field named `filed` and ranks its values in each segment.
The order of ids assumes nothing, and is what ties already use. The gateway gets it by sorting on a name that filings lack.

A sorted cursor holds the key of the hit before its page, which may be sealed later. Receipts withheld it only if the
request had `sort`, so they now do so for these lists too.

## Text with no words

| Option | Outcome |
| --- | --- |
| Treat all of it as no text | A count of `§` would be the size of the cluster, which is as false as 0 |
| Refuse all of it | A program that passes on an empty search box would begin to fail |
| Blank and `*` mean everything. Other signs can't be counted, and otherwise get a warning | Chosen |

## A filter that no filing passes

| Option | Outcome |
| --- | --- |
| Refuse the search | A docket with no filings yet is a fair question, and programs ask it |
| Keep a list of field names and values | It would tell that a sealed filing had a value, unless it followed seals at every commit |
| Ignore letter case | It would change what stored seal rules cover, and does nothing for `cuort` |
| After a search with no hits, count again by each field at the same view | Chosen |

The counts are the ordinary ones, so they leave out the sealed with no code of their own. A search with hits makes no
further call. One with no hits and a filter that many filings pass makes one call to one partition. Only a field that
fails costs a facet, on one partition if that has the field. These costs follow from the code, and were not timed.
They should have been: that one call was a full count, and [took a seventh of a shard's CPU](sharing-64-cores.md). It now stops at the first filing that passes.

The price is that a list with one right value and one misspelt value has hits, and so gets no warning.
