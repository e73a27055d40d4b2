"""Measures how exactly subsections, amounts and sections are found in real opinions.

    git clone --bare https://github.com/brianwc/bulk_scotus
    python benchmarks/whole_numbers.py target/release/tidemark bulk_scotus.git --part 4

It loads one sixth of the opinions into a cluster, draws queries from their texts, and lists every hit.
Regular expressions say which opinions have what was asked for. They share no code with Tidemark. The rules
for words were tuned on parts 0 and 3.

An opinion is *true* if it has the form as the query writes it. A hit is *wrong* if it has neither that form
nor another that means the same, such as `$1,000.00`, or `§ 8(a)(1) and (3)` for `§ 8(a)(3)`. *Unlike* counts
those other forms as wrong too. It fails if 1% of a kind's hits are wrong, or 2% of its true ones are missed.
"""

import argparse
import html
import json
import random
import re
import socket
import subprocess
import sys
import tempfile
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

COMMIT = "7dd89911b5f10a9367af293efb5fadddabcf2d8e"
PARTS = 6
QUERIES_OF_A_KIND = 150
DASH = "[-\u2013\u2014\x96\x97]"
# Spaces, with any page mark among them, and no blank line.
SPACE = r"[ \r]*\n? *(?:\*\d+ *)?"
# No number goes on to the left of this place, or to the right.
BEGINS = rf"(?<![\w)])(?<!\d[,/:])(?<!\w\.)(?<![\w)]{DASH})(?<![\w)]{DASH}\n)"
ENDS = r"(?!\w|[.,/]\d)"
LABEL = r"\(\w{1,4} ?\)"


@dataclass
class Question:
    query: str
    # Every text that may be a hit has these characters.
    needle: str
    exact: str
    # The other forms that mean the same.
    alike: str


def subsection(number: str, *labels: str) -> Question:
    parts = [rf"{SPACE}\({label} ?\)" for label in labels]
    any_parts = [rf"\s*(?:\*\d+\s*)?[(\[]{label} ?[)\]]" for label in labels]
    # An earlier member of a list, with any parts of its own: the `(1) and` of `8(a)(1) and (3)`.
    earlier = rf"(?:(?:{SPACE}{LABEL})+(?:\W{{0,3}}(?:and|or|through|to)\b|,|{DASH}|\s&))*"
    listed = "".join(earlier + part for part in any_parts)
    query = f"§ {number}" + "".join(f"({label})" for label in labels)
    # A statute begins `SEC. 10. (a) The`, and a range may end in `-10(a)`. Some write brackets.
    alike = rf"{BEGINS}{number}\.?{listed}|§§\s*\d+(?:{SPACE}{LABEL})*{DASH}{number}{listed}"
    return Question(query, number, BEGINS + number + "".join(parts), alike)


def money(amount: str) -> Question:
    number = re.escape(amount)
    same = rf"{number}(?:\.00)?{ENDS}"
    alike = rf"\$\s*{same}|{BEGINS}{same}\s(?:\w+llion\s)?dollar"
    return Question(f'"${amount}"', amount, rf"\$ ?{number}{ENDS}", alike)


def number(digits: str) -> Question:
    starts = r"(?<!\w)(?<!\d[.,])"
    whole = re.escape(digits)
    exact = rf"{BEGINS}{whole}{ENDS}(?!{DASH}\w)"
    return Question(f'"{digits}"', digits, exact, rf"{starts}{whole}(?:\.00)?{ENDS}")


def percentage(digits: str) -> Question:
    starts = r"(?<!\w)(?<!\d[.,/])(?<!\s\.)"
    written = re.escape(digits)
    alike = rf"{starts}{written}(?:\.00)?\W+(?:\*\d+\s+)?per{DASH}?\s*cent"
    return Question(f'"{digits} percent"', digits, rf"{starts}{written}\s+percent\b", alike)


def hyphenated(chapter: str, section: str) -> Question:
    written = rf"{chapter}{DASH}\s*{section}(?!\w|[.:,]\d|{DASH}\s*\w)"
    # A range such as `§§ 2000e to 2000e-17` may have it.
    in_range = rf"(?:to|through|{DASH})\s*§?\s*{chapter}{DASH}\s*\d"
    return Question(f"§ {chapter}-{section}", chapter, rf"§\s?{written}", rf"{BEGINS}{written}|{in_range}")


# Each kind: where its queries come from, and what they mean.
KINDS: dict[str, tuple[str, Callable[..., Question]]] = {
    "§ 10(a)": (r"§ ?(\d+) ?\((\w)\)", subsection),
    "§ 8(a)(3)": (r"§ ?(\d+) ?\(([a-z])\) ?\((\d)\)", subsection),
    '"$1,000"': (rf"\$(\d{{1,3}}(?:,\d{{3}})*(?:\.\d\d)?){ENDS}", money),
    '"1,000", "2.5"': (rf"{BEGINS}(\d{{1,3}}(?:,\d{{3}})+|\d{{1,2}}\.\d\d?){ENDS}", number),
    '"5 percent"': (rf"{BEGINS}(\d+(?:\.\d)?) percent", percentage),
    "§ 20-54": (rf"(?<!§)§ ?(\d+[a-z]?)-(\d+)(?!\w|[.:,]\d|{DASH})", hyphenated),
}


def text_of(opinion: dict[str, Any]) -> str:
    text: str = opinion["plain_text"] or ""
    if text.strip():
        return text
    markup = re.sub(
        r"</?(?:p|div|h\d|center|blockquote)\b[^>]*>", "\n\n", opinion["html_lawbox"] or opinion["html"] or ""
    )
    return html.unescape(re.sub(r"<[^>]*>", "", re.sub(r"<br[^>]*>", " ", markup)))


def read_opinions(git: str, part: int) -> list[str]:
    listing = subprocess.check_output(["git", "-C", git, "ls-tree", "-r", COMMIT], text=True)
    files = re.findall(r"blob (\w+)\t\d+s/\d+/(\d+)\.json$", listing, re.MULTILINE)
    blobs = (blob for blob, id in files if int(id) % PARTS == part)
    opinions = (subprocess.check_output(["git", "-C", git, "cat-file", "blob", blob]) for blob in blobs)
    # The short ones are orders.
    return [text for text in map(text_of, map(json.loads, opinions)) if len(text) > 2000]


def draw(texts: list[str], source: str, meaning: Callable[..., Question]) -> list[Question]:
    """The commonest forms, and as many others by chance."""
    counts = Counter(form for text in texts for form in {it.groups() for it in re.finditer(source, text)})
    forms = sorted(counts, key=lambda form: (-counts[form], form))
    half = QUERIES_OF_A_KIND // 2
    others = random.Random(1).sample(forms[half:], min(half, len(forms[half:])))
    return [meaning(*form) for form in forms[:half] + others]


def place(pattern: str, needle: str, text: str) -> int | None:
    """Where the text has the pattern. It looks only around the needle, which is far quicker."""
    compiled = re.compile(pattern, re.IGNORECASE)
    at = text.find(needle)
    while at >= 0:
        found = compiled.search(text, max(0, at - 40), at + 160)
        if found and found.start() <= at < found.end():
            return at
        at = text.find(needle, at + 1)
    return None


def post(url: str, body: dict[str, Any]) -> Any:
    with urllib.request.urlopen(url, json.dumps(body).encode()) as answer:
        return json.load(answer)


@contextmanager
def cluster(program: str) -> Iterator[str]:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    with tempfile.TemporaryDirectory() as folder:
        command = [program, "up", "--dir", folder, "--http", address, "--replicas", "1"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
            try:
                assert up.stdout and "ready" in up.stdout.readline(), "the cluster did not start"
                yield f"http://{address}/v1"
            finally:
                up.terminate()


def load(url: str, texts: list[str]) -> None:
    for first in range(0, len(texts), 100):
        numbers = range(first, min(first + 100, len(texts)))
        contents: dict[str, Callable[[int], dict[str, Any]]] = {
            "keyword": lambda n: {"text": texts[n], "fields": {"n": n}},
            "dense": lambda _: {"vector": [0.125] * 64},
            "token": lambda _: {"tokens": [[0.125] * 32]},
        }
        for index, content in contents.items():
            ops = [{"op": "put", "id": str(n), "revision": 1, **content(n)} for n in numbers]
            post(f"{url}/indexes/{index}/write", {"ops": ops, "wait": "searchable"})


def hits(url: str, query: str) -> set[int]:
    body = {"text": query, "sort": {"n": "asc"}, "limit": 1000, "timeout_ms": 60_000}
    found: set[int] = set()
    while True:
        page = post(f"{url}/search", body)
        found |= {int(hit["id"]) for hit in page["hits"]}
        if not page["cursor"]:
            return found
        body["cursor"] = page["cursor"]


def judge(url: str, texts: list[str], questions: list[Question], shows: bool) -> Counter[str]:
    counts: Counter[str] = Counter()
    for it in questions:
        found = hits(url, it.query)
        places = {n: place(it.exact, it.needle, text) for n, text in enumerate(texts)}
        true = {n: at for n, at in places.items() if at is not None}
        unlike = found - true.keys()
        wrong = {n for n in unlike if place(it.alike, it.needle, texts[n]) is None}
        missed = true.keys() - found
        counts.update(
            hits=len(found), true=len(true), unlike=len(unlike), wrong=len(wrong), missed=len(missed)
        )
        for n in sorted(missed) if shows else ():
            print(f"  missed {it.query}: {texts[n][max(0, true[n] - 40) : true[n] + 40]!r}")
        for n in sorted(wrong) if shows else ():
            body = {"text": it.query, "filter": {"n": n}, "snippets": True, "timeout_ms": 60_000}
            snippet = post(f"{url}/search", body)["hits"][0]["snippet"]
            start, end = snippet["highlights"][0]
            print(f"  wrong {it.query}: {snippet['text'][max(0, start - 40) : end + 30]!r}")
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("git")
    parser.add_argument("--part", type=int, choices=range(PARTS), required=True)
    parser.add_argument("--show", action="store_true", help="print each wrong and each missed hit")
    args = parser.parse_args()

    texts = read_opinions(args.git, args.part)
    print(f"{len(texts)} opinions\n")
    print("| Kind | Queries | Hits | Wrong | Unlike | True | Missed |\n" + "| --- " * 7 + "|")
    is_sound = True
    with cluster(args.program) as url:
        load(url, texts)
        for kind, (source, meaning) in KINDS.items():
            questions = draw(texts, source, meaning)
            counts = judge(url, texts, questions, args.show)
            wrong, unlike = (counts[name] / counts["hits"] for name in ("wrong", "unlike"))
            missed = counts["missed"] / counts["true"]
            cells = [
                len(questions),
                counts["hits"],
                f"{wrong:.2%}",
                f"{unlike:.2%}",
                counts["true"],
                f"{missed:.2%}",
            ]
            print(f"| `{kind}` | {' | '.join(map(str, cells))} |", flush=True)
            is_sound &= wrong < 0.01 and missed < 0.02
    if not is_sound:
        sys.exit("too many hits are wrong or missed")


if __name__ == "__main__":
    main()
