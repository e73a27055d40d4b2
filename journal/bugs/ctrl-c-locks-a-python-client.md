# Ctrl-C could leave a Python client hanging for ever

## Found by
A tester, a model, on e40569fe.

## How it showed
After one of some hundreds of signals that were aimed at a call's start, every later call of that client hung, in every thread.

## Cause
httpcore takes and releases its pool's lock in Python code, so an exception from a signal handler can leave it held.

## Fix
Only the main thread runs signal handlers, so its requests are made in a thread of their own. An interrupted request then runs to its end, as a late copy may anyway.
A pool for each call would not do: httpcore's clean-up takes the same lock, so the interrupted call would still hang.

## Test
`test_no_signal_can_come_while_httpx_holds_a_lock`, in `python/tests/test_writer.py`.

## Cost
Starting a thread for each request of the main thread, which took 0.14 ms on a busy machine.
