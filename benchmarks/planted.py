"""Plants one fault in a draft, and demands that a check reports or lists it, and nothing there without it.

    tidemark up --dir data --replicas 1 &
    python3 benchmarks/planted.py --count 5000 --opinions opinions.jsonl

It imports four invented cases. A passage that cites them is set among paragraphs of a real opinion, from
`scotus.py`, or else of an invented brief. Each kind of fault in `planted.txt` is tried in each format.
"""

import argparse
import json
import random
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from briefs import Json, Reports, listed, post
from drafts import FORMATS

# No other text has this word, so it shows where the passage begins.
LEAD = "Plantwise, the law is this."
CHOICE = re.compile(r"⟦(.*?)\|(.*?)⟧")
HARLOW = """712 U.S. 100 (1994)

HARLOW v. VENN

JUSTICE LYNCH delivered the opinion of the Court.

We granted review. *101 Before any search of a home, the officer must obtain a warrant from a neutral judge,
and must show it to whoever answers the door.

The owner may waive that protection, provided the waiver is made freely and with knowledge of the right.
*102 The statute nowhere allows a clerk to open sealed mail. The tenant did not, by paying the rent, give up
her right to repairs. The law sets a fee of $.50 for each page, a term of 4½ years for each count, and a
fine of £500 for all Tier1 capital. *103 It is plain to us that the search of this house was lawful.

JUSTICE STAHL, concurring in part and dissenting in part.

*104 The entry was an outrage that no free people should bear. *105 That is all."""
STAHL = "So. *441 An officer may stop a person only for a reason that he can state. *442 We affirm."
CASES = [
    ("Harlow v. Venn", ["712 U.S. 100", "914 S. Ct. 2000"], "1994", HARLOW),
    ("Harlow v. Venn", ["714 U.S. 20", "915 S. Ct. 70"], "1995", "The decree is entered."),
    ("Stahl v. Ohio", ["692 U.S. 440", "888 S. Ct. 17"], "1968", STAHL),
    ("Kentucky Dept. of Corrections v. Northern Pacific R. Co.", ["690 U.S. 454"], "1989", "We affirm."),
]
TERMS = {
    "$TRUE": "the officer must obtain a warrant from a neutral judge",
    "$CITE": "Harlow v. Venn, 712 U.S. 100, 101 (1994)",
    "$STAHL": "Stahl v. Ohio, 692 U.S. 440, 441 (1968)",
}
INVENTED_BRIEF = [
    "The tenant came home and found that the door had been forced. JA 12. Nobody had given her notice.",
    "There must be “no genuine dispute as to any material fact.” Fed. R. Civ. P. 56(a).",
    "A stop needs a reason. See Stahl v. Ohio, 692 U.S. 440, 441 (1968). There was none.",
    "The landlord answers that the lease let him in at any hour, but he does not say which clause does so.",
    "She sued under 42 U.S.C. § 1983, and the court below dismissed her claim without a hearing. ROA.123.",
    "None of this is disputed. The only question is whether the entry was reasonable, and it was not.",
]


def kinds() -> list[str]:
    lines = Path(__file__).with_suffix(".txt").read_text().splitlines()
    written = [line for line in lines if line and not line.startswith("#")]
    return [re.sub(r"\$[A-Z]+", lambda it: TERMS[it[0]], line) for line in written]


def place_of(text: str, before: str, span: str) -> tuple[int, int]:
    """Where the words of `span` are, which follow those `before` it. A format may put more between them."""
    at, starts = text.index(LEAD.split(",")[0]), []
    for part in before, span:
        starts = []
        for word in re.findall(r"[A-Za-z]+|[0-9]+", re.sub(r"\{\d\}", "", part)):
            found = re.compile(rf"(?<![a-z]){word}" if word.isalpha() else word).search(text, at)
            assert found, (word, text)
            starts.append(found.start())
            at = found.end()
    return starts[0], at


def flagged(answer: Json, start: int, end: int) -> list[Json]:
    """The faults and listings of these code points."""
    faults = []
    for citation in answer["citations"]:
        quotations = [it for it in [citation["quotation"], *citation.get("other_quotations", [])] if it]
        faults += [it for it in quotations if it["status"] != "found"]
        is_wrong = "pin" in citation or any(it["pin"] == "wrong" for it in quotations)
        faults += [citation] * (citation["status"] != "found" or is_wrong or "other_year" in citation)
    untested = [it for it in listed(answer, start, end) if it.get("reason") != "other_source"]
    return [it for it in faults if it["start"] < end and start < it["end"]] + untested


def trial(args: argparse.Namespace, kind: str, form: str, around: list[list[str]]) -> list[str]:
    """What went wrong."""
    failures = []
    choice = CHOICE.search(kind)
    assert choice, kind
    for is_planted in False, True:
        before, span = kind[: choice.start()], choice[1 + is_planted]
        body, *notes = (before + span + kind[choice.end() :]).split(" † ")
        passage = [LEAD, *body.split(" ¶ ")]
        file = FORMATS[form](around[0] + passage + around[1], notes)
        if form in ("Word", "PDF"):
            read = [args.program, "read-document", "--allow-gaps", "--as-draft"]
            text = json.loads(subprocess.run(read, input=file, capture_output=True).stdout)["Ok"]["text"]
        else:
            text = file.decode()
        # A note may stand before the rest of the passage, at the foot of a page.
        before = re.split(r"\{\d\}", before)[0] + before.split("†")[-1] if "†" in before else before
        start, end = place_of(text, before, span)
        flags = flagged(post(args.url, "check", {"text": text}), start, end)
        if bool(flags) != is_planted:
            near = text[max(0, start - 300) : end + 300]
            failures.append(f"{'PASSED' if is_planted else 'flagged'} in {form}: {kind}\n{flags}\n{near!r}")
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--count", type=int, help="of drafts; by default one of each kind in each format")
    parser.add_argument("--opinions")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--program", default="tidemark")
    parser.add_argument("--url", default="http://127.0.0.1:7400")
    args = parser.parse_args()

    rows = (
        {
            "id": cites[0],
            "text": text,
            "fields": {"title": title, "citation": cites, "filed": f"{year}-06-01"},
        }
        for title, cites, year, text in CASES
    )
    load = [args.program, "import", "-", "--blank-vectors", "--url", args.url]
    subprocess.run(load, input="\n".join(map(json.dumps, rows)).encode(), check=True, capture_output=True)
    rng = random.Random(args.seed)
    cases = (
        [it for it in Reports(args.opinions).cases if it.year > 1950 and len(it.markup) > 20_000]
        if args.opinions
        else []
    )

    def surroundings() -> list[list[str]]:
        if not cases:
            return [rng.choices(INVENTED_BRIEF, k=rng.randrange(1, 10)) for _ in range(2)]
        text = re.sub(r"\[\d+\]|[{}>]|[\x00-\x09\x0b-\x1f\x80-\x9f]", " ", rng.choice(cases).text)
        paragraphs = [" ".join(it.split()) for it in text.split("\n\n") if it.strip()]
        # Beside a quotation's paragraph or a bare citation, the passage would be read as part of those.
        is_prose = re.compile(r"[A-Z][a-z]*,? [a-z]{2,} [a-z].{200,}\.").fullmatch
        paragraphs = [it for it in paragraphs if is_prose(it) and it.count('"') % 2 == 0] or INVENTED_BRIEF
        middle = rng.randrange(len(paragraphs))
        return [paragraphs[max(0, middle - 4) : middle], paragraphs[middle : middle + 3]]

    pairs = [(kind, form) for kind in kinds() for form in FORMATS]
    trials = [(*pairs[n % len(pairs)], surroundings()) for n in range(args.count or len(pairs))]
    with ThreadPoolExecutor(2) as pool:
        failures = [it for own in pool.map(lambda it: trial(args, *it), trials) for it in own]
    counts = Counter(it.split()[0] for it in failures)
    print(*failures, sep="\n\n")
    print(f"{len(trials)} drafts: {counts['PASSED']} faults passed, {counts['flagged']} sound places flagged")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
