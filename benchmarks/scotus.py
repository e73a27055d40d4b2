"""Writes the Supreme Court's opinions as JSON Lines for `tidemark import`.

    git clone --bare https://github.com/brianwc/bulk_scotus
    python3 benchmarks/scotus.py bulk_scotus.git --years 1960 1990 > opinions.jsonl

The records are CourtListener's, by Free Law Project (CC0). It needs only Python and git.
"""

import argparse
import json
import re
import subprocess
from collections.abc import Iterator
from typing import Any

Json = dict[str, Any]

OWN_CITATIONS = ["federal_cite_one", "federal_cite_two", "federal_cite_three", "scotus_early_cite"]


def records(git_dir: str, first_year: int = 0, last_year: int = 9999) -> Iterator[Json]:
    """Less those that CourtListener keeps from search engines."""
    git = ["git", "--git-dir", git_dir]
    listing = subprocess.check_output([*git, "ls-tree", "-r", "HEAD"], text=True)
    with subprocess.Popen(
        [*git, "cat-file", "--batch"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as cat:
        assert cat.stdin and cat.stdout
        for blob, year in re.findall(r"(?m) (\w+)\t\d+s/(\d+)/\d+\.json$", listing):
            if first_year <= int(year) <= last_year:
                cat.stdin.write(f"{blob}\n".encode())
                cat.stdin.flush()
                size = int(cat.stdout.readline().split()[2])
                record = json.loads(cat.stdout.read(size + 1))
                if not record["blocked"]:
                    yield record


def filing(record: Json) -> Json:
    about = record["citation"]
    fields = {
        "title": about["case_name"],
        "citation": [about[key] for key in OWN_CITATIONS if about.get(key)],
        "filed": record["date_filed"],
        "court": "scotus",
    }
    text = record["html_lawbox"] or record["html"] or record["plain_text"]
    return {"id": str(record["id"]), "text": text, "fields": {k: v for k, v in fields.items() if v}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("git_dir")
    parser.add_argument("--years", type=int, nargs=2, metavar=("FIRST", "LAST"), default=[0, 9999])
    args = parser.parse_args()
    for record in records(args.git_dir, *args.years):
        print(json.dumps(filing(record)))


if __name__ == "__main__":
    main()
