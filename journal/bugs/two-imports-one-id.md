# A long import replaced a text file that another had imported meanwhile

## Found by
An independent test of the clients.

## How it showed
One clerk imported `motion.txt` while another's folder, with a different file of that name, was being imported. Both exited with
0, and the first clerk's filing was gone, in 3 runs of 3.

## Cause
The input was compared with the cluster once, before the first batch. `--redact` had the same gap.

## Fix
The comparison keeps a hash of each version that it saw or means to write. Each batch reads its ids again just before it is sent,
and the import stops at any other version.

## Test
`imports::a_text_file_does_not_replace_one_that_arrived_after_the_comparison`.

## Cost
A second read of each text file's or redaction's id, and two hashes in memory for each. The API has no conditional put, so a write
that lands between a batch's read and its put is still replaced. That gap is one request long, or as long as the batch is retried.

## What failed
Nothing else was tried.
