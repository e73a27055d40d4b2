"""Searches a node's data folder for the ids and marks of a run's documents, and prints them as JSON."""

import argparse
import json
import re
from contextlib import suppress
from pathlib import Path

# What corpus.py puts in each id, and in a field and a word of each version.
PATTERNS = {"id": rb"outside-(\d+)-id", "field": rb"mark-(\d+)-(\d+)-end", "word": rb"zq(\d+)r(\d+)z"}


def scan(folder: Path, erasure: int) -> str:
    """Each file's traces by their kind: the document's number, and its version unless the trace is an id."""
    files = {}
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError, IsADirectoryError):
            data = path.read_bytes()
            files[str(path)] = {
                kind: list({b" ".join(match.groups()).decode() for match in re.finditer(pattern, data)})
                for kind, pattern in PATTERNS.items()
            }
    return json.dumps({"erasure": erasure, "files": files})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the data folder of a node that is ready")
    parser.add_argument("erasure", type=int, help="the number of an erasure that has finished")
    options = parser.parse_args()
    print(scan(options.folder, options.erasure))
