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
    def __init__(self, processes: Callable[[], dict[str, int]]) -> None:
        self.processes = processes
        # From each node's advertised address to the one that it listens on.
        self.routes: dict[str, str] = {}
        self.cut: set[tuple[str, str]] = set()
        self.slow: set[str] = set()
        self.owners: dict[End, str] = {}
        self.severings = 0
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add(self, advertised: str, listening: str) -> None:
        self.routes[advertised] = listening
        server = asyncio.start_server(self.relay, *host_and_port(advertised))
        asyncio.run_coroutine_threadsafe(server, self.loop).result()

    def disturb(self, cut: set[tuple[str, str]], slow: set[str], seconds: float) -> None:
        """`cut` has pairs of sender and receiver. Their bytes wait, as TCP's do while packets are dropped."""
        self.hold(cut, slow, seconds)
        self.cut, self.slow = set(), set()

    def sever(self, cut: set[tuple[str, str]], seconds: float, kill: Callable[[], None]) -> None:
        """A cut that ends in the death of one side, so that the bytes which were waiting never arrive."""
        self.hold(cut, set(), seconds)
        kill()
        self.severings += 1
        self.cut = set()

    def hold(self, cut: set[tuple[str, str]], slow: set[str], seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.owners = callers(self.processes())
            self.cut, self.slow = cut, slow
            time.sleep(0.2)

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
                severings = self.severings
                while self.is_held(ends):
                    await asyncio.sleep(0.1)
                if severings != self.severings:
                    break
                if any(self.owners.get(end, end) in self.slow for end in ends):
                    await asyncio.sleep(random.expovariate(1 / MEAN_DELAY_SECONDS))
                writer.write(data)
                await writer.drain()
        writer.close()
