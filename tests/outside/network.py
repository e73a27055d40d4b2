"""A proxy in front of each local node, which can hold back or delay what chosen nodes send one another."""

import asyncio
import os
import random
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

CHUNK_BYTES = 1 << 18
MEAN_DELAY_SECONDS = 0.15
# One end of a connection: a node's address or, for the caller, its port.
End = str | int


def host_and_port(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


def callers(processes: dict[str, int]) -> dict[End, str]:
    """The node behind each local port, since all of them call from one loopback address."""
    owners = {}
    for address, process in processes.items():
        with suppress(OSError):
            for descriptor in os.scandir(f"/proc/{process}/fd"):
                with suppress(OSError):
                    owners[os.readlink(descriptor)] = address
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    return {int(row[1][-4:], 16): owner for row in rows if (owner := owners.get(f"socket:[{row[9]}]"))}


class Network:
    """`routes` leads from each node's advertised address to the one that it listens on."""

    def __init__(self, routes: dict[str, str], processes: Callable[[], dict[str, int]]) -> None:
        self.routes, self.processes = routes, processes
        self.cut: set[tuple[str, str]] = set()
        self.slow: set[str] = set()
        self.owners: dict[End, str] = {}
        threading.Thread(target=asyncio.run, args=(self.serve(),), daemon=True).start()

    def disturb(self, cut: set[tuple[str, str]], slow: set[str], seconds: float) -> None:
        """`cut` has pairs of sender and receiver. Their bytes wait, as TCP's do while packets are dropped."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.owners = callers(self.processes())
            self.cut, self.slow = cut, slow
            time.sleep(0.2)
        self.cut, self.slow = set(), set()

    async def serve(self) -> None:
        servers = [await asyncio.start_server(self.relay, *host_and_port(address)) for address in self.routes]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    async def relay(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        target = "{}:{}".format(*writer.get_extra_info("sockname"))
        with suppress(OSError):
            back, onward = await asyncio.open_connection(*host_and_port(self.routes[target]))
            port = writer.get_extra_info("peername")[1]
            await asyncio.gather(
                self.pump(reader, onward, port, target), self.pump(back, writer, target, port)
            )
        writer.close()

    def is_held(self, ends: tuple[End, ...]) -> bool:
        """During a cut, a new connection waits until its caller is known."""
        nodes = tuple(self.owners.get(end, end) for end in ends)
        return bool(self.cut) and (nodes in self.cut or any(isinstance(node, int) for node in nodes))

    async def pump(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, *ends: End) -> None:
        with suppress(OSError):
            while data := await reader.read(CHUNK_BYTES):
                while self.is_held(ends):
                    await asyncio.sleep(0.1)
                if any(self.owners.get(end, end) in self.slow for end in ends):
                    await asyncio.sleep(random.expovariate(1 / MEAN_DELAY_SECONDS))
                writer.write(data)
                await writer.drain()
        writer.close()
