# `seals export` from a closed cluster hid that it lacked seals

## Found by
An independent test of the changes to seals.

## How it showed
A forced recovery lost a seal. An export before the opening succeeded, and the cluster that imported it showed the filing.

## Cause
The export never looked at the closure. The same mistake had been fixed for backups only.

## Fix
`GET /v1/seals` gets 503 while the cluster is closed.

## Test
`backup::replays::a_closed_cluster_exports_no_seals`.

## Cost
The lost seals must be made again, and the cluster opened, before any can be exported.
