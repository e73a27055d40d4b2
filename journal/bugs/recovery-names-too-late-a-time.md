# A forced recovery told the admin to go back to a time in the future

## Found by
An independent test of the operator's tools.

## How it showed
The log nodes' clocks had been five minutes ahead. The lost delete was earlier in the audit log than the time that `force-recovery` printed, so the runbook left it out.

## Cause
The command and the status printed commit times, which people compare with other machines' clocks.

## Fix
Both print no later a time than their own clock less the commit's age. The age includes what commit times have lost since, as staleness does. The log still keeps commit times.

## Test
`commit_times::a_recovery_names_times_from_before_the_loss_though_commit_times_are_ahead`.

## Cost
The times are up to a quarter of a second earlier, and the status's vary by that much. If all clocks went back during the outage, they are ten years back.

## What failed
Taking the earlier of the commit time and the present was not tried: a lead that is shorter than the outage would pass.
