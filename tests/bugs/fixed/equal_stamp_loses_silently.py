"""Two writers take their stamps at the same moment and get the same one. The second writer's redaction,
sent after the draft was confirmed, gets a plain 200 and is dropped. --control takes its stamp after the draft."""

from concurrent.futures import ThreadPoolExecutor

from nodes import Cluster
from sealing_lib import CONTROL, run


def main():
    c = Cluster()
    with ThreadPoolExecutor(2) as pool:
        for _ in range(200):
            first, second = pool.map(lambda _: c.write("keyword", [])["commit"], range(2))
            if first == second:
                break
    assert first == second, "no two empty writes shared a commit"
    c.write("keyword", [c.put("keyword", "petition", 1, "the informant is Jane Roe")], stamp=first)
    redaction = {
        "ops": [c.put("keyword", "petition", 1, "the informant is [redacted]")],
        "stamp": c.write("keyword", [])["commit"] if CONTROL else second,
    }
    code, answer = c.call("POST", "/v1/indexes/keyword/write", redaction)
    print("the redaction gets", code, answer)
    assert code != 0
    if code != 200 or answer.get("superseded"):
        return False
    text = c.must("POST", "/v1/indexes/keyword/read", {"ids": ["petition"], "session": answer["session"]})[
        "documents"
    ][0]["text"]
    print("the filing reads:", text)
    return "Jane Roe" in text


run(main)
