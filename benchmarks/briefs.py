"""Measures `POST /v1/check` and `cites` on the Supreme Court's own citations and quotations.

    git clone --bare https://github.com/brianwc/bulk_scotus
    tidemark up --dir data --replicas 1 &
    python3 benchmarks/scotus.py bulk_scotus.git > opinions.jsonl
    tidemark import opinions.jsonl --blank-vectors --markup html --keep-hidden
    python3 benchmarks/briefs.py opinions.jsonl --quarter 0

Each opinion since 1985 in that quarter of the ids is sent whole, as a draft. Regular expressions pick the
quotations that a citation of the U.S. Reports follows at once, and the Justices are taken to quote and cite
rightly. So a slip of theirs, or of the scanned text, counts against the product, except in the line for
verbatim quotations. It shares no code with the product.
The rules were tuned on quarters 1 and 2, so report on another.
"""

import argparse
import bisect
import html
import json
import random
import re
import statistics
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]

US = r"(?P<volume>\d{1,3})\s+U\.\s*S\."
NAME = r"(?:[A-Z][\w.'\u2019&-]*,?\s+(?:(?:v\.|of|for|the|and|ex rel\.|re|parte|&)\s+)*){1,14}"
PIN = r"(?P<pin>\d+)(?:[-\u2013\xad]\d+)?(?![\w-])"
QUOTED = r"(?:(?<=[\s(])\"(?=[\w\[`'.])(?P<straight>[^\"\n]{20,1500})\"|“(?P<curly>[^“”]{20,1500})”)\s+"
FORMS = {
    "full": re.compile(rf"{QUOTED}(?P<name>{NAME})?{US}\s+(?P<first>\d+),\s+{PIN}"),
    "short": re.compile(rf"{QUOTED}(?P<name>{NAME})?{US},\s+at\s+{PIN}"),
    "Id.": re.compile(rf"{QUOTED}Id\.,\s+at\s+{PIN}"),
}
FULL = re.compile(rf"\sv\.\s+{NAME}(?P<citation>{US}\s+(?P<first>\d+))(?=,\s+\d|\s+\(\d{{4}}\))")
STATES = ["Alabama", "Georgia", "Illinois", "Kansas", "Ohio", "Oregon", "Texas", "Vermont"]
FORMS_OF_PARTIES = "company companies corporation incorporated petitioners appellants plaintiffs"
OTHER_WORDS = ["always", "never", "clearly", "federal", "public", "court", "law", "may", "must", "not"]


@dataclass
class Case:
    id: str
    title: str
    citations: list[str]
    year: int
    markup: str

    @property
    def text(self) -> str:
        if not self.markup.lstrip().startswith("<"):
            return self.markup
        paragraphs = re.split(r"</(?:p|center|h\d|div|blockquote)>", self.markup)
        lines = (
            " ".join(html.unescape(re.sub(r"<[^>]*>", "", it.replace("<br>", " "))).split())
            for it in paragraphs
        )
        return "\n\n".join(filter(None, lines))


@dataclass
class Quotation:
    form: str
    start: int
    end: int
    pin: tuple[int, int]
    """Where the draft has the page."""
    ids: set[str]


class Reports:
    def __init__(self, path: str) -> None:
        self.cases: list[Case] = []
        self.at: defaultdict[tuple[int, int], list[Case]] = defaultdict(list)
        with open(path) as lines:
            for row in map(json.loads, lines):
                fields = row["fields"]
                year = int(fields["filed"][:4])
                case = Case(row["id"], fields.get("title", ""), fields.get("citation", []), year, row["text"])
                self.cases.append(case)
                for volume, page in re.findall(r"(\d+) U\.S\. (\d+)", "; ".join(case.citations)):
                    self.at[int(volume), int(page)].append(case)
        self.first_pages = sorted(self.at)
        self.by_id = {it.id: it for it in self.cases}

    def holding(self, volume: int, page: int) -> tuple[int, int]:
        return self.first_pages[bisect.bisect_right(self.first_pages, (volume, page)) - 1]

    def quotations(self, text: str) -> Iterator[Quotation]:
        """Those of cases that are here. A short form counts only if the draft has the full one too."""
        cited = {(int(it[1]), int(it[2])) for it in re.finditer(rf"{US}\s+(\d+)", text)}
        for form, pattern in FORMS.items():
            for found in pattern.finditer(text):
                group = "straight" if found["straight"] else "curly"
                place = found
                if form == "Id.":
                    # The last citation before it is the last number in the paragraph, but for its date.
                    before = text[max(0, found.start() - 600) : found.start()]
                    last = re.search(rf"{US}(?:\s+\d+,|,\s+at)\s+{PIN}(?: \(\d{{4}}\))?[^\d\n()]*$", before)
                    if not last or re.search(
                        r"(?i)\b(ibid|supra)\b|quoting|citing", before[last.start() - 90 :]
                    ):
                        continue
                    place = last
                volume = int(place["volume"])
                case = (
                    (volume, int(found["first"]))
                    if form == "full"
                    else self.holding(volume, int(found["pin"]))
                )
                if case in self.at and case in cited and case[0] == volume and len(found[group].split()) >= 5:
                    ids = {it.id for it in self.at[case]}
                    yield Quotation(form, *found.span(group), found.span("pin"), ids)


def post(url: str, route: str, body: Json) -> Json:
    with urllib.request.urlopen(
        f"{url}/v1/{route}", json.dumps({"timeout_ms": 60_000, **body}).encode()
    ) as answer:
        result: Json = json.load(answer)
        return result


def finding(answer: Json, start: int, end: int) -> tuple[Json, Json]:
    """The citation and the quotation that have these code points but for inner marks, or blanks."""
    pairs = [
        (citation, quotation)
        for citation in answer["citations"]
        for quotation in filter(None, [citation["quotation"], *citation.get("other_quotations", [])])
        if quotation["start"] <= start + 3 and end - 3 <= quotation["end"]
    ]
    # One in a footnote lies within the place of one that runs over that page's foot.
    return min(pairs, key=lambda it: it[1]["end"] - it[1]["start"], default=({}, {}))


def plainly(text: str) -> str:
    """Its letters and digits, less page marks and footnotes' calls."""
    return re.sub(r"\*\d+|\[\d+\]|[^a-z0-9]", "", text.lower())


def is_misquoted(words: str, remarks: str, case: str) -> bool:
    """Whether the case lacks a run of words between brackets and ellipses, with no `(cleaned up)`."""
    runs = re.split(r"\S*\[[^]]*\]\S*|(?:\.\s*){3,}|…", words)
    is_excused = "——————" in words or re.search(r"omitted|cleaned up", words + remarks)
    return not is_excused and any(plainly(run) not in case for run in runs)


def listed(answer: Json, start: int, end: int) -> list[Json]:
    """What is unchecked of these code points."""
    return [it for it in answer["unchecked"] if it["start"] < end and start < it["end"]]


def changed(words: str, rng: random.Random) -> tuple[str, str] | None:
    """Replaces, inflects, adds or drops one word, which is not in or beside brackets or an ellipsis."""
    # The footnotes and the running head of a page are no part of a quotation that goes on after them.
    if "——————" in words:
        return None
    free = re.sub(r"\[[^]]*\]|\*\d+|(\.\s*){3,}", lambda it: "#" * len(it[0]), words)
    places = list(re.finditer(r"(?<=[a-z,] )[a-z]+(?=,? [a-z])", free))
    if not places:
        return None
    place = rng.choice(places)
    other = rng.choice([it for it in OTHER_WORDS if it != place[0]])
    ways = {
        "replaced": other,
        "inflected": place[0].removesuffix("s") if place[0].endswith("s") else place[0] + "s",
        "added": f"{other} {place[0]}",
        "dropped": "",
    }
    way = rng.choice(list(ways))
    return way, words[: place.start()] + ways[way] + words[place.end() :]


def edited(text: str, edits: list[tuple[int, int, str]]) -> tuple[str, list[tuple[int, int]]]:
    """The text with these replacements, which are in order, and where each now is."""
    result, done, places = "", 0, []
    for start, end, new in edits:
        result += text[done:start]
        places.append((len(result), len(result) + len(new)))
        result, done = result + new, end
    return result + text[done:], places


class Trial:
    def __init__(self, url: str, reports: Reports, show: str | None) -> None:
        self.url, self.reports, self.show = url, reports, show
        self.rng = random.Random(1)
        self.counts: defaultdict[str, Counter[bool]] = defaultdict(Counter)

    def note(self, name: str, holds: bool, *about: object, is_wanted: bool = False) -> None:
        self.counts[name][holds] += 1
        if self.show and holds != is_wanted and re.search(self.show, name):
            print(f"--- {name}:", *about, sep="\n    ")

    def share(self, name: str) -> float:
        return self.counts[name][True] / max(1, self.counts[name].total())

    def check(self, text: str) -> Json:
        return post(self.url, "check", {"text": text})

    def as_written(self, text: str, quotations: list[Quotation]) -> None:
        answer = self.check(text)
        for it in quotations:
            citation, quotation = finding(answer, it.start, it.end)
            words = text[it.start : it.end]
            is_found = quotation.get("status") == "found" and citation["id"] in it.ids
            about = [" ".join(text[it.start : it.pin[1] + 60].split()), citation.get("id"), quotation]
            about += listed(answer, it.start, it.end)
            kind = (
                "an ellipsis"
                if re.search(r"\. ?\. ?\.", words)
                else "brackets"
                if "[" in words
                else "neither"
            )
            self.note("quotations found", is_found, *about, is_wanted=True)
            texts = "|".join(plainly(self.reports.by_id[id].text) for id in it.ids)
            if not is_misquoted(words, text[it.end : it.pin[1] + 150], texts):
                self.note("verbatim quotations found", is_found, *about, is_wanted=True)
            for name in [f"  with {kind}", f"  cited in the form {it.form}"]:
                self.counts[f"quotations found,{name}"][is_found] += 1
            if is_found:
                self.note("right pages that are judged", quotation["pin"] is not None, *about, is_wanted=True)
                if quotation["pin"]:
                    self.note("right pages called wrong", quotation["pin"] == "wrong", *about)
        for full in FULL.finditer(text):
            if cases := self.reports.at.get((int(full["volume"]), int(full["first"]))):
                start, end = full.span("citation")
                own = [it for it in answer["citations"] if it["start"] <= start < it["end"]]
                is_found = any(it["status"] == "found" for it in own) and not any(
                    it.get("reason") != "part" for it in listed(answer, start, end)
                )
                about = [
                    " ".join(text[max(0, full.start() - 70) : end].split()),
                    cases[0].title,
                    own[:1] and own[0]["status"],
                ]
                self.note("full citations found, with their names", is_found, *about, is_wanted=True)
        for citation in answer["citations"]:
            about = [
                " ".join(text[max(0, citation["start"] - 50) : citation["end"]].split()),
                citation["title"],
            ]
            if citation["id"]:
                is_in_doubt = "name_in_doubt" in citation
                self.note("real citations whose name is in doubt", is_in_doubt, *about)
                faults = {
                    "another name": citation["status"] == "name_differs" and not is_in_doubt,
                    "no such page": "pin" in citation,
                    "another year": "other_year" in citation,
                }
                self.counts["real citations called faulty"][any(faults.values())] += 1
                for fault, has_it in faults.items():
                    self.note(f"real citations called faulty, for {fault}", has_it, *about)
                parts = listed(answer, citation["start"], citation["end"])
                self.counts["real citations with a part that is listed"][bool(parts)] += 1
                is_anothers = any(it.get("reason") == "part" for it in parts)
                self.note("real citations listed as another opinion's", is_anothers, *about)

    def with_a_changed_word(self, text: str, quotations: list[Quotation]) -> None:
        ways = [(it, new) for it in quotations if (new := changed(text[it.start : it.end], self.rng))]
        draft, places = edited(text, [(it.start, it.end, words) for it, (_, words) in ways])
        answer = self.check(draft)
        for (it, (way, words)), place in zip(ways, places, strict=True):
            quotation = finding(answer, *place)[1]
            is_found = quotation.get("status") == "found"
            if is_found and any(plainly(words) in plainly(self.reports.by_id[id].text) for id in it.ids):
                self.note("changed quotations that the case has too", True, words, text[it.start : it.end])
                continue
            self.note("changed quotations found", is_found, way, words, text[it.start : it.end], quotation)
            self.note("changed quotations shown the true words", "source" in quotation, words, is_wanted=True)

    def with_wrong_pages(self, text: str, quotations: list[Quotation]) -> None:
        single = [it for it in quotations if re.match(r"\.| \(", text[it.pin[1] :])]
        draft, places = edited(text, [(*it.pin, str(int(text[slice(*it.pin)]) + 3)) for it in single])
        answer = self.check(draft)
        for it, (_, end) in zip(single, places, strict=True):
            shift = end - it.pin[1]
            quotation = finding(answer, it.start + shift, it.end + shift)[1]
            if quotation.get("status") == "found":
                self.note("wrong pages called right", quotation["pin"] == "right", quotation)

    def invented(self, count: int) -> None:
        """Real names and real pages, put together wrongly. Half of the names share words with the title."""
        alone = [(at, it[0]) for at, it in sorted(self.reports.at.items()) if len(it) == 1]
        cases = [(at, it.title.split(" v. ")) for at, it in alone if it.title.count(" v. ") == 1]
        drafts: list[str] = []
        while len(drafts) < count:
            ((volume, page), own), (_, other) = self.rng.sample(cases, 2)
            words = [set(re.findall(r"\w{3,}", " ".join(it).lower())) for it in (own, other)]
            if not words[0] & words[1] and (volume, page + 1) not in self.reports.at:
                cite = f"{volume} U.S. {page}"
                # What the case's caption has is no invention, and a word such as `Company` tells no party.
                caption = self.reports.at[volume, page][0].markup[:1500]
                known = " ".join([*own, caption, FORMS_OF_PARTIES]).lower()
                state = self.rng.choice(
                    [it for it in STATES if it[:2] not in " ".join(own) and it.lower() not in known]
                    or ["Guam"]
                )
                new = [it for it in re.findall(r"[A-Z][a-z]{3,}", other[0]) if it.lower() not in known]
                word = max(new, key=len, default="Varghese")
                ways = [
                    f"{own[0]} {word} v. {own[1]}, {cite} (1990).",
                    f"{own[0]} v. {word} {own[1]}, {cite} (1990).",
                    f"{own[0]} v. {own[1]} of {state}, {cite} (1990).",
                    f"Varghese {own[0].split()[-1]} v. {own[1]}, {cite} (1990).",
                    f"{own[0]} Pharmaceuticals, Inc. v. {own[1]} Memorial Hospital, {cite} (1990).",
                    f"{own[0]} v. {own[1]}, {volume} U.S. {page + 1} (1990).",
                    f"{other[0]} v. {other[1]}, {cite} (1990).",
                    f"{other[0]} v. {own[1]}, {cite} (1990).",
                    f"{own[0]} v. {other[1]}, {cite} (1990).",
                    f"{own[0]} v. {own[1]}, {volume} F.3d {page} (9th Cir. 1990).",
                ]
                drafts.append(f"That is settled. See {ways[len(drafts) % len(ways)]}")
        for draft in drafts:
            found = [it for it in self.check(draft)["citations"] if it["status"] == "found"]
            self.note("invented citations found", bool(found), draft, found)

    def cited_by(self, count: int) -> None:
        """Compares `cites` with a search of every text for the case's volumes and pages."""
        cite = re.compile(r"(?<![\w.,-])(\d+)\s+(U\.?\s*S\.?|S\.\s*Ct\.|L\.\s*Ed\.(?:\s*2d)?),?\s*(\d+)\b")

        def keys(text: str) -> set[str]:
            return {re.sub(r"\W", "", "_".join(it)) for it in cite.findall(re.sub(r"\*\d+", "", text))}

        citers: defaultdict[str, set[str]] = defaultdict(set)
        owners: defaultdict[str, set[str]] = defaultdict(set)
        for case in self.reports.cases:
            for index, text in [(citers, case.text), (owners, "; ".join(case.citations))]:
                for key in keys(text):
                    index[key].add(case.id)
        opinions = [it for it in self.reports.cases if it.year > 1880 and len(it.markup) > 10_000]
        for case in self.rng.sample(opinions, count):
            own = keys("; ".join(case.citations))
            expected = {id for key in own for id in citers[key]} - {id for key in own for id in owners[key]}
            body: Json = {"cites": case.id, "sort": {"filed": "desc"}, "limit": 1000}
            listed: set[str] = set()
            while True:
                page = post(self.url, "search", body)
                listed |= {hit["id"] for hit in page["hits"]}
                if not page["cursor"]:
                    break
                body["cursor"] = page["cursor"]
            for id in expected | listed:
                agrees = id in expected and id in listed
                self.note(
                    "citing opinions that agree", agrees, case.citations, id, id in listed, is_wanted=True
                )

    def seconds_for_a_brief(self, sentences: list[str]) -> list[float]:
        brief, times = "\n\n".join(sentences), []
        for _ in range(5):
            began = time.perf_counter()
            answer = self.check(brief)
            times.append(time.perf_counter() - began)
        cases = len({it["id"] for it in answer["citations"]})
        print(f"A brief with {len(answer['citations'])} citations of {cases} cases:")
        print(f"    {statistics.median(times):.3f} s, and {max(times):.3f} s at worst")
        return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("opinions")
    parser.add_argument("--quarter", type=int, choices=range(4), required=True)
    parser.add_argument("--years", type=int, nargs=2, default=[1985, 9999], help="of the drafts")
    parser.add_argument("--seed", type=int, help="by default the quarter")
    parser.add_argument("--invented", type=int, default=1000, help="how many citations to invent")
    parser.add_argument("--quotations", type=int, default=2000)
    parser.add_argument(
        "--cited", type=int, default=100, help="how many cases to list the citing opinions of"
    )
    parser.add_argument("--url", default="http://127.0.0.1:7400")
    parser.add_argument("--show", help="print the failures in the lines of the report that have this pattern")
    parser.add_argument("--brief", help="write the brief that is timed to this file")
    args = parser.parse_args()

    reports = Reports(args.opinions)
    trial = Trial(args.url, reports, args.show)
    trial.rng.seed(args.quarter if args.seed is None else args.seed)
    first, last = args.years
    drafts = [it for it in reports.cases if first <= it.year <= last and int(it.id) % 4 == args.quarter]
    trial.rng.shuffle(drafts)
    sentences: dict[str, str] = {}
    for text in (it.text for it in drafts):
        quotations = sorted(reports.quotations(text), key=lambda it: it.start)
        if quotations and trial.counts["quotations found"].total() < args.quotations:
            trial.as_written(text, quotations)
            trial.with_a_changed_word(text, quotations)
            trial.with_wrong_pages(text, quotations)
            for it in filter(lambda it: it.form == "full", quotations):
                sentences[min(it.ids)] = f"The Court has said so: {text[it.start - 1 : it.pin[1]]} (1990)."
    trial.invented(args.invented)
    if args.cited:
        trial.cited_by(args.cited)
    brief = list(sentences.values())[:100]
    times = trial.seconds_for_a_brief(brief)
    if args.brief:
        with open(args.brief, "w") as file:
            file.write("\n\n".join(brief))
    for name, counts in sorted(trial.counts.items()):
        print(f"{trial.share(name):>8.2%} {counts[True]:>6,} of {counts.total():>6,} {name}")
    sys.exit(
        trial.share("verbatim quotations found") < 0.9
        or trial.share("changed quotations found") > 0
        or trial.share("invented citations found") > 0
        or trial.share("full citations found, with their names") < 0.95
        or trial.share("real citations called faulty") >= 0.01
        or trial.share("right pages called wrong") >= 0.02
        or (args.cited > 0 and trial.share("citing opinions that agree") < 0.98)
        or max(times) >= 2
    )


if __name__ == "__main__":
    main()
