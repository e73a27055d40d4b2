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

That left the time between the read and the put, which two imports that started together often hit. So the text now goes with
`only_if_newer`, unless it is meant to replace the revision that was read. Shards drop such a put if they hold its revision, as they do
a restore's. The batch then reads its ids once more, and sends vectors only for those of its texts that won.

## Test
`imports::a_text_file_does_not_replace_one_that_arrived_after_the_comparison` and `…_after_the_last_look`, and
`an_import_that_loses_a_race_for_one_id_gives_the_other_texts_their_vectors`.

## Cost
Two more reads of each text file's or redaction's id, and two hashes in memory for each. Its vectors wait for its text. The API has
one more option. A file that corrects its own earlier text at the same revision is a plain put, so of two corrections at one moment
the later wins.

## What failed
At first one lost id stopped its whole batch, and those in flight, between text and vectors. An independent test showed that the
texts left without vectors then made every search with a staleness limit fail.

A put that is refused unless the index holds an expected version was dropped on paper. The sequencer never sees puts, and each
partition applies its part of a batch alone, so nothing could refuse the batch whole.
