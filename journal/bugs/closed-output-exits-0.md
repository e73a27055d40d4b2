# Into a closed pipe, commands exited with 0 and their work undone

## Found by
An independent test of what the code assumes of its surroundings.

## How it showed
`backup create --follow | head -1` ended at once, a restore into a closed pipe restored none of 19 filings, and a failed `check`
passed. All exited with 0, in 3 runs of 3.

## Cause
`main` took any broken pipe for success, as if printing were always a command's last step.

## Fix
Printing ignores a reader that has gone, and `main` has no such case. So every command goes on, and its exit status is that of its work:
`init`, `up` and `demo` too. `key api` is the exception, since its output is its work: it removes the key again, and fails.
`bench`, and messages to a closed standard error, end with a panic, which is not a success.

## Test
`backup::closed_output`.

## Cost
`tidemark up | head -1` keeps running.

## What failed
Nothing else was tried.

An independent test of the fix found that a closed standard error still aborted `erase`, and any command that failed. Those lines now go through one function that ignores the failure.
