"""After three 503s from S3 a follower writes with no condition, so a late write takes a seal out of the backup.

The store is a mock in this process. --control has no 503s."""

import mock_s3 as s3
from commands import until
from known_lib import CONTROL, judge, run
from tools_lib import Cluster


def main():
    old = Cluster()
    old.load([{"id": "public"}, {"id": "sealed"}])
    follower = s3.back_up_and_follow(old)
    s3.faults.extend([(503, "SlowDown")] * (0 if CONTROL else 3) + [None])
    assert until(lambda: s3.late, 60), "the follower did not write"
    follower.kill(), follower.wait()
    old.write("keyword", [{"op": "delete", "id": "sealed", "revision": 1}], wait="searchable")
    s3.command("backup", "follow", s3.PLACE, "--join", old.join, "--once")
    print("the late write gets", s3.put(*s3.late[0]))
    old.stop()

    new = Cluster()
    s3.command("restore", s3.PLACE, "--join", new.join, "--accept-missing-seals")
    new.open()
    assert new.ready(60)
    shown = new.ids("filing")
    return judge("the restored cluster", shown == ["public"], shown)


run(main)
