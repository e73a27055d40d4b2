# A Python writer and an import succeeded although their correction had lost

**Found by** a tester (a model), with `writer_confirms_lost_correction`.

**How it showed.** A late draft without a stamp landed between a correction's stamp and its batch. `Writer.write` logged a warning and returned, and `tidemark import` exited with 0. With the shard down, nothing was even logged.

**Cause.** `superseded` mixes such puts with those that a rule, a delete or a higher revision has rightly taken, and a write key can't read a filing to tell which. So both only warned. The writer also ignored `unchecked`.

**Fix.** The answer lists the former in `lost`. The writer raises `NotSaved` for them, and import exits with 1, once all else is saved. The writer sends an unchecked put again, with its stamp, until it knows.

| Option | Why not |
| --- | --- |
| Send a lost put again with a new stamp | Its rival may be a later correction, which that would undo |
| Fail for all of `superseded` | Every filing in a sealed docket would stop a fleet, which can do nothing about it |
| Give no two takers one stamp | Two takers share one only if neither was answered before the other asked, so either order is right. With two stamps, the lower would lose and be told, just as the later of a tie is. A commit for each would allow 50 takers a second |

**Tests.** The script, the last three tests of `test_writer.py`, and `imports::stamps`.

**Cost.** A writer whose stamp is older than the leader's memory waits while its filing's partition is down. Its deletes go first.
