"""An import and a patch begin while their gateway is paused. Another writer corrects their filings, and the log restarts.
Their stamps are set back for the delay, but the commit numbers have jumped, so they undo the corrections and succeed.

With --control the log does not restart."""

import json
import signal
import subprocess
import time

from tools_lib import CONTROL, NEW, Cluster, main


def case():
    cluster = Cluster(gateways=2)
    paused = cluster.gateways[1]
    cluster.file("patched", 1, "text", "old")
    paused.signal(signal.SIGSTOP)
    writers = [
        subprocess.Popen([NEW, *words, "--url", "http://" + paused.http], stdin=subprocess.PIPE, text=True)
        for words in (["import", "-"], ["patch", "patched", "--set", "docket=draft"])
    ]
    time.sleep(3)
    for id in ("imported", "patched"):
        cluster.file(id, 1, "text", "corrected")
    if not CONTROL:
        cluster.logs[0].kill()
        cluster.logs[0].start()
    cluster.write("keyword", [])
    time.sleep(3)
    paused.signal(signal.SIGCONT)
    for writer in writers:
        writer.communicate(json.dumps({"id": "imported", "text": "text", "docket": "draft"}) + "\n")
    session = cluster.write("keyword", [])["session"]
    dockets = [cluster.read(id, session=session)["fields"]["docket"] for id in ("imported", "patched")]
    print(dockets, [writer.returncode for writer in writers])
    return dockets != ["corrected"] * 2


main(case)
