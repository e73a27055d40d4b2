"""`tidemark mcp`, driven by the protocol's official client."""

import asyncio
import json
import os
import subprocess

import pytest
from conftest import PROGRAM, free_address, running_cluster
from console import load, seal
from test_briefs import DRAFT, HARLOW, LIBRARY

if os.environ.get("CI") != "true":
    pytest.importorskip("mcp", reason="run scripts/python-env")

from mcp import ClientSession, StdioServerParameters, stdio_client

CITING = [
    {
        "id": f"in-{year}",
        "text": f"So held in {year}. See 512 U.S. 100.",
        "fields": {"filed": f"{year}-01-01"},
    }
    for year in (2001, 2003, 2002)
]


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--replicas", "1") as url:
        subprocess.run([PROGRAM, "fields", "--date-field", "filed", "--url", url], check=True)
        load(url, LIBRARY + CITING)
        yield url


def drive(url, story, *options):
    """Runs `story` with the session, and a function that calls a tool and returns its answer."""

    async def run():
        server = StdioServerParameters(command=str(PROGRAM), args=["mcp", "--url", url, *options])
        async with stdio_client(server) as streams, ClientSession(*streams) as session:
            await session.initialize()

            async def call(tool, **arguments):
                result = await session.call_tool(tool, arguments)
                if result.structured_content is None:
                    return {"error": {"message": result.content[0].text}}
                assert json.loads(result.content[0].text) == result.structured_content
                assert result.is_error == ("error" in result.structured_content)
                return result.structured_content

            await story(session, call)

    asyncio.run(run())


def ids(answer):
    return [hit["id"] for hit in answer["hits"]]


def test_an_agent_searches_reads_and_checks(url):
    async def story(session, call):
        tools = (await session.list_tools()).tools
        assert {it.name for it in tools} == {"search", "read", "cited_by", "check_brief", "open_receipt"}
        assert all(it.annotations.read_only_hint and it.description for it in tools)

        found = await call("search", text="Harlow v. Venn rules")
        assert (ids(found)[0], found["hits"][0]["passages"][0]["part"]) == ("harlow", "majority")
        assert found["staleness_ms"] >= 0
        assert (await call("open_receipt", receipt=found["receipt"]))["hits"] == found["hits"]
        assert (await call("search", text="925 F.3d 1339"))["warnings"][0]["code"] == "unknown_citation"
        assert ids(await call("search", like="in-2001", filter={"filed": {"gte": "2003"}})) == ["in-2003"]

        assert (await call("read", id="harlow"))["text"] == HARLOW
        first = await call("read", id="harlow", length=60)
        rest = await call("read", id="harlow", start=first["next_start"])
        assert (first["text"] + rest["text"], rest["next_start"]) == (HARLOW, None)

        newest = await call("cited_by", id="harlow", limit=2)
        assert (ids(newest), newest["total"]) == (["in-2003", "in-2002"], 3)
        assert newest["hits"][0]["passages"][0]["text"].startswith("So held in 2003")
        assert ids(await call("cited_by", id="harlow", limit=2, cursor=newest["cursor"])) == ["in-2001"]

        checked = await call("check_brief", text=DRAFT)
        assert [it["status"] for it in checked["citations"]] == [
            "found",
            "found",
            "name_differs",
            "not_found",
        ]
        assert (await call("open_receipt", receipt=checked["receipt"]))["citations"] == checked["citations"]

    drive(url, story)


def test_a_refusal_is_a_result_and_a_seal_binds_the_next_call(url):
    load(url, [{"id": "secret", "text": "Quixotic.", "fields": {"citation": "7 F.3d 7"}}])

    async def story(_, call):
        found = await call("search", text="quixotic")
        assert ids(found) == ["secret"]
        seal(url, "secret")
        assert (await call("open_receipt", receipt=found["receipt"]))["withheld"] == [1]
        for tool in ["read", "cited_by"]:
            sealed = await call(tool, id="secret")
            assert (sealed["error"]["code"], sealed) == ("not_found", await call(tool, id="unknown"))
        for arguments in [{"text": '"open'}, {"text": "a", "filter": {"filed": {"near": 1}}}, {}]:
            assert (await call("search", **arguments))["error"]["code"] == "invalid_request"
        assert "query" in (await call("search", query="officer"))["error"]["message"]
        assert ids(await call("search", text="frisk")) == ["stahl"]

    drive(url, story)


def test_staleness_and_an_outage_are_passed_on(url):
    def refused(code):
        async def story(_, call):
            for tool in ["search", "check_brief"]:
                assert (await call(tool, text="officer"))["error"]["code"] == code

        return story

    drive(url, refused("too_stale"), "--max-staleness", "0s")
    drive(f"http://{free_address()}", refused("unavailable"))


def test_long_numbers_stay_whole_and_a_call_that_cannot_be_read_is_answered(url):
    number = 123456789012345678901234
    load(
        url, [{"id": f"account-{n}", "text": "Ledger.", "fields": {"account": number + n}} for n in range(2)]
    )
    hello = {
        "protocolVersion": "2025-06-18",
        "capabilities": {},
        "clientInfo": {"name": "test", "version": "1"},
    }
    calls = [{"text": "ledger", "filter": {"account": number}}, {"text": "\ud83d"}, {"text": "BAD-BYTE"}]
    messages = [
        {"id": "hello", "method": "initialize", "params": hello},
        {"method": "notifications/initialized"},
    ]
    messages += [
        {"id": id, "method": "tools/call", "params": {"name": "search", "arguments": arguments}}
        for id, arguments in enumerate(calls)
    ]
    lines = "".join(json.dumps({"jsonrpc": "2.0", **it}) + "\n" for it in messages).encode()
    with subprocess.Popen(
        [PROGRAM, "mcp", "--url", url], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as server:
        server.stdin.write(lines.replace(b"BAD-BYTE", b"\xff"))
        server.stdin.flush()
        replies = {}
        while 0 not in replies:
            reply = json.loads(server.stdout.readline())
            replies[reply["id"]] = reply
        server.stdin.close()
        replies |= {it["id"]: it for it in map(json.loads, server.stdout)}
    [hit] = json.loads(replies[0]["result"]["content"][0]["text"])["hits"]
    assert (hit["fields"]["account"], "structuredContent" in replies[0]["result"]) == (number, False)
    assert all("can't be read" in replies[id]["error"]["message"] for id in (1, 2))
