# Idle clients kept a gateway from reaching a restarted shard

## Found by
An independent test of limits.

## How it showed
With a hard limit of 1,024 files and 1,200 idle connections, a shard was restarted. Searches on open connections got 503 for as long as the idle ones stayed.

## Cause
The gateway accepted clients until it had no file left, and then could not connect to a node.

## Fix
Clients get three quarters of the file limit. Further ones wait in the kernel's queue.

## Test
`idle_clients_leave_a_gateway_files_for_its_own_calls`.

## Cost
Under a limit below 21,845 files, up to a quarter fewer clients at once.

## What failed
Nothing was tried and dropped.
