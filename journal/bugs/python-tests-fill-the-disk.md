# The Python tests filled the disk

**Found by** CI, which refused 449ce563: 14 tests failed with "No space left on device" or a cluster's refusal of puts.

**Cause.** Each test cluster reserves about 200 MB, and none was removed. A run left 6.3 GB, and pytest keeps three runs. Our own checkouts and build folders had taken most of the rest of the disk.

**Fix.** A fixture in `python/tests/conftest.py` removes a file's folders once its tests have passed. It does not act when a cluster stops, because the test of erasure reads the files after that, and would pass on an empty folder.

**Test.** None in the suite. Two files' tests left 12 KB with the fix.
