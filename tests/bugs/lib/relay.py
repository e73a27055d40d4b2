"""A proxy in front of a gateway, which can hold requests and answers back."""

import http.client
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from nodes import HOST


def relay(gateway, before, after=lambda path, body: None):
    """Its URL. `before` is called before each request is passed on, and `after` before its answer is."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            before(self.path, body)
            with closing(http.client.HTTPConnection(gateway.http, timeout=60)) as link:
                link.request(self.command, self.path, body or None)
                reply = link.getresponse()
                answer = reply.read()
            after(self.path, body)
            self.send_response(reply.status)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

        do_GET = do_POST

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer((HOST, 0), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://{HOST}:{server.server_port}"
