"""What the cases of `views` share: wrong clocks for single nodes, and a proxy that cuts chosen links."""

import asyncio
import contextlib
import glob
import os
import socket
import struct
import subprocess
import sys
import threading
import traceback
from datetime import datetime

import nodes

CONTROL = "--control" in sys.argv
FAKETIME = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)


def seconds(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def run(main):
    """main returns True if the bug shows. An exception is a failed set-up."""
    try:
        shown = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG SHOWN" if shown else "the product behaved")
    sys.exit(1 if shown else 0)


def faked(spec):
    """The environment of a process whose wall clock is `spec`, such as "+60". Its monotonic clock is right."""
    assert FAKETIME, "libfaketime is not installed"
    return {
        **os.environ,
        "LD_PRELOAD": FAKETIME,
        "FAKETIME": spec,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


def _start(self):
    listen = getattr(self, "listen", self.address)
    command = [
        nodes.BIN,
        "node",
        "--role",
        self.role,
        "--data",
        self.data,
        "--listen",
        listen,
        "--advertise",
        self.address,
        "--join",
        self.join,
        *["--http", self.http] * bool(self.http),
        *self.extra,
    ]
    with open(self.log, "a") as log:
        self.child = subprocess.Popen(command, stdout=log, stderr=log, env=getattr(self, "env", None))


nodes.Node.start = _start


class Links:
    """A proxy in front of some nodes. While (sender, receiver) is in `cut`, their bytes wait, as if packets were dropped."""

    def __init__(self, cluster, proxied):
        self.cluster, self.cut, started = cluster, set(), threading.Event()
        for node in proxied:
            node.listen = f"127.0.0.1:{next(nodes._ports)}"
        threading.Thread(target=asyncio.run, args=(self.serve(proxied, started),), daemon=True).start()
        assert started.wait(10)

    async def serve(self, proxied, started):
        servers = [
            await asyncio.start_server(lambda r, w, n=n: self.relay(r, w, n), *n.address.split(":"))
            for n in proxied
        ]
        started.set()
        await asyncio.gather(*(server.serve_forever() for server in servers))

    def caller(self, port, to):
        """Which of this cluster's own processes has the connection from `port`."""
        # This asks the kernel for that one socket's inode, as `ss` does. /proc/net/tcp is too slow on a busy machine.
        here = socket.inet_aton("127.0.0.1") + bytes(12)
        query = (
            struct.pack("=BBxxI", socket.AF_INET, 6, 0xFFFFFFFF)
            + struct.pack("!HH", port, to)
            + here * 2
            + bytes(4)
            + b"\xff" * 8
        )
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, 4) as kernel:
            kernel.send(struct.pack("=IHHII", 16 + len(query), 20, 1, 0, 0) + query)
            reply = kernel.recv(4096)
        if struct.unpack_from("=H", reply, 4)[0] != 20:
            return None
        name = f"socket:[{struct.unpack_from('=I', reply, 84)[0]}]"
        for node in self.cluster.nodes:
            with contextlib.suppress(OSError):
                for entry in os.scandir(f"/proc/{node.child.pid}/fd") if node.child else []:
                    with contextlib.suppress(OSError):
                        if os.readlink(entry) == name:
                            return node

    async def relay(self, reader, writer, node):
        with contextlib.suppress(OSError):
            ports = writer.get_extra_info("peername")[1], writer.get_extra_info("sockname")[1]
            caller = self.caller(*ports)
            back, onward = await asyncio.open_connection(*node.listen.split(":"))
            await asyncio.gather(
                self.pump(reader, onward, (caller, node)), self.pump(back, writer, (node, caller))
            )
        writer.close()

    async def pump(self, reader, writer, ends):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                while ends in self.cut:
                    await asyncio.sleep(0.02)
                writer.write(data)
                await writer.drain()
        writer.close()
