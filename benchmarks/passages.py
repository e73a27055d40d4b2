"""Checks the `part`, `reporter` and `page` of passages against the markup of real opinions.

    git clone --bare https://github.com/brianwc/bulk_scotus
    tidemark up --dir data --replicas 1 &
    python benchmarks/passages.py target/release/tidemark bulk_scotus.git --eighth 2

It loads an eighth of the records as bare text into an empty cluster. The rules were tuned on eighth 1, so
report on another. The truth comes from what that text lacks: the HTML's paragraphs, raised footnote calls,
page elements and heading, or a slip opinion's running heads. It shares no code with the product.

It fails if 2% of the passages with a part or a reporter have a wrong one, or if under 70% of those from
dissents are marked. A part that the markup does not confirm counts as wrong.
"""

import argparse
import bisect
import html
import json
import re
import subprocess
import sys
import tempfile
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]

WORDS = ["court", "because", "statute", "evidence"]
OWN_CITATIONS = ["federal_cite_one", "federal_cite_two", "federal_cite_three", "scotus_early_cite"]
JUDGE = re.compile(r"(?i)(mr\.? |the )?(chief |ch\. )?justices?\b|[\w']+,? (ch?\.? ?)?(j\.|justice)")
SPEAKS_OF_ANOTHER = re.compile(r"(?i)^.{0,40}\w(?:'s|s') |\b(said|says|wrote|argues|states)\b| v\. ")


@dataclass
class Opinion:
    id: str
    fields: Json
    text: str = ""
    parts: list[tuple[int, str | None]] = field(default_factory=lambda: [(0, None)])
    """Each with the place in `text` where it begins, as are the pages."""
    pages: list[tuple[int, str]] = field(default_factory=list)
    paged_as: str | None = None
    """The citation at the head of the report that has the page elements."""


def part_named(heading: str) -> str | None:
    heading = heading.lower()
    dissents, concurs = "dissent" in heading, bool(re.search(r"concurring|concurs in|concur in", heading))
    if dissents or concurs:
        is_mixed = dissents and (concurs or "in part" in heading)
        return None if is_mixed else "dissent" if dissents else "concurrence"
    is_whole = not re.search(r"except|respect to|judgment of", heading)
    return (
        "majority"
        if is_whole and re.search(r"opinion (of )?(the )?court|per curiam|by the court", heading)
        else None
    )


def heading_in(paragraph: str) -> str | None:
    """The paragraph's first sentence, if an opinion begins there."""
    paragraph = " ".join(re.sub(r"\*\d+|\[[\d*†]+\]", "", paragraph).split())
    first = re.split(r"(?<=[a-z]{4}|RIAM|OURT)[.:](?: |$)", paragraph)[0]
    if re.fullmatch(r"(?i)per curiam|(opinion of|by) the court|dissenting|concurring", first):
        return first
    if len(first) > 400 or not JUDGE.match(first) or SPEAKS_OF_ANOTHER.search(first):
        return None
    is_heading = re.search(r"(?i)\b(dissent(ing|ed|s)?|concurring|concurs? in|delivered|announced)\b", first)
    return first if is_heading or re.fullmatch(r"(?i)(mr\. )?(chief )?justice \w+\.?", paragraph) else None


def read_html(opinion: Opinion, markup: str) -> None:
    part, is_in_notes = None, False
    callers: defaultdict[str, list[str | None]] = defaultdict(list)
    for block in re.split(r"</(?:p|center|h\d|div|blockquote)>", markup):
        words = html.unescape(re.sub(r"<[^>]*>", "", block.replace("<br>", " "))).strip()
        if not words:
            continue
        start = len(opinion.text)
        is_in_notes |= "<h2>NOTES" in block or 'class="footnotes"' in block
        if is_in_notes:
            label = re.search(r'<div class="footnote" id="([^"]+)"', block) or re.match(
                r"(\[[^]]{1,4}\])", words
            )
            if label or words == "NOTES":
                part = callers[label[1]].pop(0) if label and callers[label[1]] else None
        else:
            own = re.split(r"<p\b[^>]*>", block)[-1]
            if heading := heading_in(html.unescape(re.sub(r"<[^>]*>", "", own))):
                part = part_named(heading)
            for raised, linked in re.findall(
                r'<sup>(\[[^]]+\])</sup>|class="footnote" href="#([^"]+)"', block
            ):
                callers[raised or linked].append(part)
        opinion.parts.append((start, part))
        for mark in re.finditer(r'<span class="star-pagination">\*(\w+)', block):
            before = html.unescape(re.sub(r"<[^>]*>", "", block[: mark.start()].replace("<br>", " ")))
            opinion.pages.append((start + len(before.lstrip()), mark[1]))
        opinion.text += words + "\n\n"
    if head := re.search(r"<center><b>(\d+ [^<(]+ (\d+))", markup):
        opinion.paged_as = head[1]
        opinion.pages.insert(0, (0, head[2]))


def read_slip(opinion: Opinion, text: str) -> None:
    """The line under each page's running head says whose opinion the page has."""
    opinion.text = text
    for head in re.finditer(
        r"(?m)^(?: +Cite as: .*\d|\d+ {3,}\S.* v\..*|\d+ {3,}[A-Z].*[A-Z.])\s*\n\s*\n(?=((?:.*\n){1,4}))",
        text,
    ):
        said = re.search(r"(?m)^ {8,}(.*J\.,? (diss|concur).*|Opinion of.*|Per Curiam|Syllabus) *$", head[1])
        if said:
            opinion.parts.append((head.start(), part_named(said[1])))


def opinions(git_dir: str, eighth: int) -> Iterator[Opinion]:
    git = ["git", "--git-dir", git_dir]
    for line in subprocess.check_output([*git, "ls-tree", "-r", "HEAD"], text=True).splitlines():
        number = re.search(r"(\d+)\.json$", line)
        if not number or int(number[1]) % 8 != eighth:
            continue
        record = json.loads(subprocess.check_output([*git, "cat-file", "blob", line.split()[2]]))
        about = record["citation"]
        opinion = Opinion(number[1], {"citation": [about[key] for key in OWN_CITATIONS if about.get(key)]})
        if markup := record["html_lawbox"] or record["html"]:
            read_html(opinion, markup)
        else:
            read_slip(opinion, record["plain_text"])
        if len(opinion.text) > 1500 and not record["blocked"]:
            yield opinion


def passages(url: str) -> Iterator[tuple[str, Json]]:
    for word in WORDS:
        body: Json = {"text": word, "since": "0.0.0", "passages": 10, "limit": 100, "timeout_ms": 60_000}
        while True:
            with urllib.request.urlopen(f"{url}/v1/search", json.dumps(body).encode()) as response:
                answer = json.load(response)
            yield from ((hit["id"], passage) for hit in answer["hits"] for passage in hit["passages"])
            if not answer["cursor"]:
                break
            body["cursor"] = answer["cursor"]


def at(places: list[tuple[int, Any]], place: int) -> Any:
    count = bisect.bisect_right(places, place, key=lambda it: it[0])
    return places[count - 1][1] if count else None


def judge(opinion: Opinion, passage: Json) -> Iterator[str]:
    """What the passage counts toward."""
    first, last = (at(opinion.parts, place) for place in (passage["start"], passage["end"] - 1))
    part = first if first == last else None
    yield "passages"
    if passage["part"]:
        yield "with a part"
        if passage["part"] != part:
            yield "with a wrong part" if part else "with a part that is not confirmed"
    if part == "dissent":
        yield "from dissents"
        if passage["part"] == part:
            yield "from dissents, marked"
    if passage["reporter"]:
        yield "with a reporter"
        letters = [re.sub(r"\W", "", it or "") for it in (passage["reporter"], opinion.paged_as)]
        if letters[0] != letters[1]:
            yield "with a wrong reporter"
    if passage["page"] is not None:
        yield "with a page"
        if str(passage["page"]) != at(opinion.pages, passage["start"]):
            yield "with a wrong page"
        if opinion.fields["citation"] and not passage["reporter"]:
            yield "with a page and no reporter"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tidemark")
    parser.add_argument("git_dir")
    parser.add_argument("--eighth", type=int, choices=range(8), required=True)
    parser.add_argument("--url", default="http://127.0.0.1:7400")
    parser.add_argument(
        "--show", help="print the passages that count toward a line of the report with this pattern"
    )
    args = parser.parse_args()

    by_id = {opinion.id: opinion for opinion in opinions(args.git_dir, args.eighth)}
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
        file.writelines(
            json.dumps({"id": it.id, "text": it.text, "fields": it.fields}) + "\n" for it in by_id.values()
        )
        file.flush()
        options = ["--url", args.url, "--markup", "none", "--blank-vectors"]
        subprocess.run([args.tidemark, "import", file.name, *options], check=True, stdout=sys.stderr)

    counts: Counter[str] = Counter()
    marked = {id for id, opinion in by_id.items() if len(opinion.pages) > 2}
    seen, paged = set(), set()
    for id, passage in passages(args.url):
        verdicts = list(judge(by_id[id], passage))
        counts.update(verdicts)
        seen.add(id)
        paged.update([id] if "with a page" in verdicts else [])
        if args.show and (shown := [it for it in verdicts if re.search(args.show, it)]):
            print(id, shown, json.dumps(passage))
    counts.update({"opinions": len(seen), "opinions with page marks": len(marked & seen)})
    counts["opinions with page marks and no page"] = len(marked & seen - paged)
    if args.show and re.search(args.show, "opinions with page marks and no page"):
        print(*sorted(marked & seen - paged))
    for name, count in sorted(counts.items()):
        print(f"{count:>9,} {name}")

    wrong_parts = (counts["with a wrong part"] + counts["with a part that is not confirmed"]) / counts[
        "with a part"
    ]
    wrong_reporters = counts["with a wrong reporter"] / counts["with a reporter"]
    dissents = counts["from dissents, marked"] / counts["from dissents"]
    print(f"Wrong parts {wrong_parts:.2%}, wrong reporters {wrong_reporters:.2%}")
    print(f"Dissents marked {dissents:.1%}")
    sys.exit(wrong_parts >= 0.02 or wrong_reporters >= 0.02 or dissents < 0.7)


if __name__ == "__main__":
    main()
