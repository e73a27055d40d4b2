# After a forced recovery, staleness could be too low

**Found by** a tester (a model), in five ways, on clusters that were opened before their writers had delivered again.

**How it showed.** Staleness was too low if a writer had declared a clock lead, if a late copy of an old watermark came, if only the lost commits knew a writer, or if a watermark had gone back in them. It stayed too high after a writer was removed.

**Cause.** The log guessed the loss's age from the surviving watermarks, and guessed from later ones that it had been made good. The lost commits can have had any watermark.

**Fix.** Until `tidemark staleness accept-loss`, every commit's source time is 0, and no watermark ends that. The time from which writers are told to deliver allows for their leads. The guess remains only to replay the logs of earlier releases.

**Left open.** In an index that knows of no writer at all, `tidemark open` still accepts the loss, and so hides a first writer that only the lost commits knew.
Taking that out failed: seal rules and erasures also go by the source time, so in a cluster without watermarks rules stopped deleting, and erasures waited.

**Test.** `sequencer/state/tests/recoveries.rs`.

**Cost.** Searches with a staleness limit are refused until the admin has run that command, which the runbook already had as a step.
