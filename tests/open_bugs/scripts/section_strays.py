"""A bare section misses `U.S. Code 1983` and wide digits.

--control uses the same texts without the trigger.
"""

import sys

import nodes

is_control = "--control" in sys.argv
texts = {
    "wide": "An action under § " + ("1983" if is_control else "\uff11\uff19\uff18\uff13") + " lies.",
    "code": "An action under 42 " + ("U.S.C." if is_control else "U.S. Code") + " 1983 lies.",
}
cluster = nodes.Cluster()
cluster.load([{"id": id, "text": text} for id, text in texts.items()])
found = sorted(hit["id"] for hit in cluster.must("POST", "/v1/search", {"text": "§ 1983"})["hits"])
print("§ 1983 finds", found)
sys.exit(int(found != ["code", "wide"]))
