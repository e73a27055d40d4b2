# A hold lacked the client's own write

## Found by
An independent test of the clients.

## How it showed
A hold that was placed just after three acknowledged writes lacked the filing in 30 of 30 tries, and `missing()` omitted a filing that had just been
put.

## Cause
Both calls used the newest readable commits, and took no session.

## Fix
Both take a `session`, which the Python client sends. A hold takes the later of that and the readable commits without waiting, since a saved commit
can be held.

## Test
`test_sharing.py::test_a_hold_and_the_list_of_missing_see_the_clients_own_writes`.

## Cost
`missing()` waits for the client's own writes, as a search does.

## What failed
Covering every acknowledged write, with no session, would have served other clients too. But then neither call would work while an index lags, which
is when the list of missing filings is wanted.
