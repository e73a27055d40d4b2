# A colleague's check told a walled reader which citations were walled

## Found by
A model that read the documents and the journal of e40569fe.

## How it showed
The receipt listed a walled citation as withheld, and an unknown one as not found. A doubtful quotation was missing from the unchecked ones just if the hidden filing had its words.

## Cause
Only findings that named a filing were filtered, and the list of unchecked passages was kept whole.

## Fix
For a reader behind another wall, citations that were not found are withheld too. For every reader, all quotations of a withheld citation are listed as unchecked. Calling a walled citation not found was rejected, since a receipt would then state what its check never said.

## Test
`walls::receipts::a_colleagues_check_reads_the_same_whether_a_cited_filing_is_walled_or_unknown`, in the tests of a cluster.

## Cost
Such a reader must run the check again to learn which citations are not found.
