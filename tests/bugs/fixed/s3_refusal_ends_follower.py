"""One 409 from S3, which asks for another try, ends `backup follow`, so later seals miss the backup.

The store is a mock in this process. --control answers 503 instead."""

import time

import mock_s3 as s3
from commands import until
from known_lib import CONTROL, judge, run
from nodes import Cluster


def main():
    cluster = Cluster()
    cluster.load([{"id": "public"}])
    follower = s3.back_up_and_follow(cluster)
    s3.faults.append((503, "SlowDown") if CONTROL else (409, "OperationAborted"))
    assert until(lambda: not s3.faults, 60), "the follower did not write"
    before = s3.seals()
    time.sleep(5)
    has_written = until(lambda: s3.seals() != before, 60)
    return judge("the follower goes on", has_written and follower.poll() is None, follower.poll())


run(main)
