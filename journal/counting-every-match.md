# Counting every match

A ranking stops at its candidates, so it cannot say how many filings match. A count must test eligibility for all of
them, and a look-up in the document table is a cache miss and a lock. The estimate for five million matches was a second.

## Options

| Option | Outcome |
| --- | --- |
| Look up every match | Kept for when suspects are many |
| Subtract the gaps alone | Wrong. A filing that is sealed through the token index is missing from no index, and its keyword row stays alive. Gaps know nothing of mixed revisions either |
| Subtract the rows that searches found to be gone | Wrong, since that set has only the rows that some search met |
| Gaps, and two bitmaps of ordinals kept by the table | Chosen. A write touches a bitmap only when a document gains its first tombstone, or gains or loses its extra versions |

Only the last was timed. One store had 2 million documents of up to five words in eight segments, with 2,000 sealed and
2,000 missing. These are medians of seven calls of `Store::count`, in the test profile, on a busy machine.

| Query | Matches | Total | With a facet of four values | With a sorted page |
| --- | --- | --- | --- | --- |
| One word | 530,251 | 2.6 ms | 3.9 ms | 18 ms |
| Any of three | 1,162,676 | 3.4 ms | 6.0 ms | 21 ms |
| A phrase of two common words | 51,712 | 42 ms | 42 ms | 45 ms |

A phrase costs a reading of positions for each row that has its words. Twenty million documents were not measured.

## Testing

The store's random histories disturb most of their documents, which favours looking up every match. A second test keeps
the exceptions few. It fails if any one of the three kinds of suspect is left out.

## After many deletes

The same count took 143 ms on an earlier store, and 580-630 ms on 255d95b after 25 minutes of the workload's writes, against a goal of 200. Every document with a
tombstone is a suspect, although nearly all of them are dead in the keyword index or were put again. Unpacking their entries is half of the profile, and the table 69%.
A suspect need only be a document whose tombstone covers a revision that some index still holds at a readable commit.

The bit is now worked out again whenever such an entry changes, and so is cleared when the table forgets the sealed version. That alone would leave counts slow for as long as any hold
kept those versions. So a second bitmap has only the documents whose sealed text a commit from the floor on can see, and serves all but held views.

On a cluster of 2 million filings, 900,000 redactions made a count add 636 ms to a search under 0.3.0. It now adds nothing that could be measured on a busy machine.
