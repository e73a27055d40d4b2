# One failed removal stopped every later erasure

## Found by

An independent test of failing disks.

## How it showed

One EIO as a log node removed a trimmed file left a sealed id on its disk. The erasure waited for that file until the node
was restarted, and no other could begin.

## Cause

The store forgot a file before removing it, and only warned if that failed. A file whose creation or first write failed could
be left in the same way.

## Fix

Each such file goes back on the queue of removals until it is gone.

## Test

`a_file_whose_removal_failed_goes_once_the_disk_works`.

## Cost

None.

## What failed

Nothing.
