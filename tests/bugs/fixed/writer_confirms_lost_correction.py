"""An unstamped draft gets no answer, as a proxy keeps it. The Python writer then corrects the filing. The draft is let go between
the writer's empty write and its batch, so the gateway gives it the higher stamp. The call must fail, or deliver the
correction. So must one during which the shard is down and the leader restarts, and so must `tidemark import`.
With --control the draft is let go after the correction."""

import json
import os
import sys
import threading
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tools_lib import CONTROL, Cluster, main, run

sys.path.insert(0, os.environ["CHECKOUT"] + "/python/src")
import tidemark

WRITE = "/v1/indexes/keyword/write"


def case(way):
    cluster, kept = Cluster(), []

    def let_go():
        if kept:
            if way == "unchecked":
                cluster.shards[0].kill()
            print("late draft ->", cluster.call("POST", WRITE, kept.pop()))
            if way == "unchecked":
                cluster.logs[0].kill(), cluster.logs[0].start(), cluster.write("keyword", [])
                threading.Timer(6, cluster.shards[0].start).start()

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers.get("content-length", 0))) or "null")
            has_puts = self.path == WRITE and body.get("ops")
            if has_puts and not CONTROL:
                let_go()
            code, answer = cluster.call(self.command, self.path, body)
            if has_puts:
                print("correction ->", code, answer)
            data = json.dumps(answer).encode()
            self.send_response(code)
            self.send_header("content-type", "application/json")
            self.send_header("content-length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_POST

        def log_message(self, *_):
            pass

    proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    url, is_confirmed = f"http://127.0.0.1:{proxy.server_port}", True
    kept.append({"ops": [cluster.put("keyword", "a", 1, "draft")]})
    if way == "import":
        os.environ["TIDEMARK_CACHE"] = cluster.folder + "/cache"
        with open(file := cluster.folder + "/a.jsonl", "w") as out:
            out.write('{"id": "a", "text": "corrected"}\n')
        is_confirmed = run("import", file, "--blank-vectors", "--url", url, check=False).returncode == 0
    else:
        try:
            writer = tidemark.Client(url).writer("keyword", "w")
            writer.write([tidemark.Put("a", 1, text="corrected")], complete_through=datetime.now(UTC))
        except tidemark.NotSaved as error:
            print(error)
            is_confirmed = False
    let_go()
    cluster.write("keyword", [], wait="searchable")
    text = cluster.read("a")["text"]
    print("confirmed:", is_confirmed, "held:", text)
    return is_confirmed and text != "corrected"


main(lambda: any([case(way) for way in ("writer", "unchecked", "import")]))
