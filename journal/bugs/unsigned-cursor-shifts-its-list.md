# A cursor from before the upgrade could skip or repeat hits

## Found by
A model that reviewed the signing of cursors.

## How it showed
Such a page was ranked under today's seals, and had only a warning.

## Cause
The seals that an unsigned cursor names can't be trusted, and its offset means nothing under others.

## Fix
It gets 410, as an expired cursor does. A plain sorted list goes on, since no seal can shift it.

## Test
The two tests in the cluster's `cursors.rs`.

## Cost
A ranked, collapsed or legal list that began before the upgrade must begin again.
