"""What the cases of the known bugs share."""

import sys
import traceback

CONTROL = "--control" in sys.argv


def found(cluster, text, **more):
    """The hits' ids in order, or None if the search is refused."""
    code, answer = cluster.search(text=text, **more)
    return [hit["id"] for hit in answer["hits"]] if code == 200 else None


def judge(what, is_right, got):
    print("ok   " if is_right else "WRONG", what, "->", got, flush=True)
    return int(not is_right)


def run(main):
    """Exits 1 if main returns true, 0 if not, and 2 if it fails."""
    try:
        is_bug = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if is_bug else "ok")
    sys.exit(1 if is_bug else 0)
