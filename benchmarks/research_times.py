"""Times a check, `cites` and `like` through HTTP, Python, the command line and `tidemark mcp`.

    python3 benchmarks/briefs.py opinions.jsonl --quarter 0 --brief brief.txt
    pip install ./python 'mcp>=2,<3'
    python3 benchmarks/research_times.py target/release/tidemark brief.txt

It needs the cluster that `briefs.py` describes. Each figure is the median of five calls, in milliseconds.
"""

import argparse
import asyncio
import json
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Awaitable, Callable
from typing import Any

from mcp import ClientSession, StdioServerParameters, stdio_client

from tidemark import AsyncClient

Json = dict[str, Any]

MIRANDA, OTHER_OPINION = "107252", "107254"
SENTENCE = 'He "has a right to remain silent." Miranda v. Arizona, 384 U.S. 436, 444 (1966).'


async def milliseconds(call: Callable[[], Awaitable[object]]) -> str:
    times = []
    for _ in range(5):
        began = time.perf_counter()
        await call()
        times.append(1000 * (time.perf_counter() - began))
    return f"{statistics.median(times):,.0f}"


async def text_of(client: AsyncClient, id: str) -> str:
    filing = await client.document(id)
    assert filing, f"the cluster lacks opinion {id}"
    return filing.text


async def row(program: str, url: str, client: AsyncClient, agent: ClientSession, body: Json) -> list[str]:
    """`body` is a check's if it has `text`. Every way asks for the same answer, with no receipt."""
    is_check = "text" in body
    if is_check:
        words, tool, arguments = ["check-brief", "-"], "check_brief", body
    elif "cites" in body:
        words = ["search", "--cites", body["cites"], "--total", "--sort", "filed:desc", "--passages", "1"]
        tool, arguments = "cited_by", {"id": body["cites"]}
        body = {**body, "total": True, "sort": {"filed": "desc"}, "passages": 1}
    else:
        words, tool, arguments = ["search", "--like", body["like"], "--passages", "2"], "search", body
        body = {**body, "passages": 2}

    async def http() -> None:
        route = f"{url}/v1/{'check' if is_check else 'search'}"
        with urllib.request.urlopen(route, json.dumps(body).encode()) as answer:
            json.load(answer)

    async def python() -> None:
        await (client.check_brief(body["text"]) if is_check else client.search(**body))

    async def command() -> None:
        draft = body.get("text", "").encode()
        subprocess.run([program, *words, "--url", url], input=draft, stdout=subprocess.DEVNULL, check=True)

    async def mcp() -> None:
        assert not (await agent.call_tool(tool, {**arguments, "receipt": False})).is_error

    return [await milliseconds(way) for way in (http, python, command, mcp)]


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tidemark")
    parser.add_argument("brief", type=argparse.FileType())
    parser.add_argument("--url", default="http://127.0.0.1:7400")
    args = parser.parse_args()

    brief = args.brief.read()
    server = StdioServerParameters(command=args.tidemark, args=["mcp", "--url", args.url])
    async with AsyncClient(args.url) as client, stdio_client(server) as pipes, ClientSession(*pipes) as agent:
        await agent.initialize()
        opinions = await client.search(filter={"filed": {"gte": "2003"}}, text="liberty precedent", limit=12)
        long = "\n\n".join([await text_of(client, hit.id) for hit in opinions.hits])
        long = long.encode()[: 2**20].decode(errors="ignore")
        while long.count("U. S.") + long.count("U.S.") + long.lower().count("id.") > 1700:
            long = long[: len(long) * 19 // 20]
        rows: dict[str, Json] = {}
        for draft in [SENTENCE, brief, long]:
            found = (await client.check_brief(draft)).citations
            cases = len({it.id for it in found})
            rows[f"Check {len(draft):,} characters: {len(found):,} citations, {cases} cases"] = {
                "text": draft
            }
        for id in [OTHER_OPINION, MIRANDA]:
            rows[f"`cites`, {(await client.search(cites=id, total=True)).total:,} citing"] = {"cites": id}
        for id in [OTHER_OPINION, MIRANDA]:
            rows[f"`like` {len(await text_of(client, id)):,} characters"] = {"like": id}
        print("| | HTTP | Python | Command | MCP |\n| --- | --- | --- | --- | --- |")
        for name, body in rows.items():
            print(f"| {name} | {' | '.join(await row(args.tidemark, args.url, client, agent, body))} |")


if __name__ == "__main__":
    asyncio.run(main())
