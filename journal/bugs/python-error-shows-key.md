# An error showed the API key

## Found by
An independent test of the clients.

## How it showed
A key that ended in a newline gave a transient error with the whole key in it.

## Cause
The HTTP library quotes a header that it refuses, and the client passed that on.

## Fix
The key is trimmed, and one with any other character that no header may have is refused without being shown.

## Test
`test_writer.py::test_a_key_is_trimmed_and_never_shown`.

## Cost
None.

## What failed
Nothing.
