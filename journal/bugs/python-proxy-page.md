# A proxy's page stopped the Python client

## Found by
A reading of the client, and then an independent test of it.

## How it showed
With a maintenance page of status 200 before one of two gateways, every call raised `JSONDecodeError`.

## Cause
Only refusals were read under a guard.

## Fix
An answer that is not JSON is `Unreachable`, so the call goes to the next gateway.

## Test
`test_writer.py::test_a_proxys_page_is_no_answer`.

## Cost
None.

## What failed
Nothing.
