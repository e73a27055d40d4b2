"""An HTTP/1.1 proxy before one gateway. `rule(method, path, body)` may block, to delay a request."""

import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import nodes


def proxy(gateway, rule):
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            rule(self.command, self.path, body)
            link = http.client.HTTPConnection(gateway.http, timeout=60)
            try:
                link.request(self.command, self.path, body)
                reply = link.getresponse()
                answer = reply.read()
                self.send_response(reply.status)
                self.send_header("Content-Length", str(len(answer)))
                self.end_headers()
                self.wfile.write(answer)
            except OSError:
                self.close_connection = True
            finally:
                link.close()

        do_GET = do_POST = do_DELETE = relay

        def log_message(self, *_):
            pass

    class Server(ThreadingHTTPServer):
        daemon_threads, request_queue_size = True, 128

        def handle_error(self, *_):
            pass

    server = Server(("127.0.0.1", next(nodes._ports)), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"
