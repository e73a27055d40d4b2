"""Measures how well text from PDF readers and word processors keeps its words, sentences and paragraphs.

It typesets opinions with LibreOffice, reads each file back with several readers, and runs queries whose
verdicts the clean text gives. It needs `soffice` with English hyphenation, `pdftotext`, and
`pip install pypdfium2 pdfminer.six pymupdf pypdf python-docx`.

    cargo build -p tidemark-text --example verdicts
    python benchmarks/pdf_text.py opinions.jsonl.gz /tmp/pdf-text target/debug/examples/verdicts

Each opinion has a `text`, with blank lines between paragraphs, footnote marks such as `[3]`,
and the footnotes after a line `NOTES`.
"""

import argparse
import gzip
import itertools
import json
import random
import re
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from xml.sax.saxutils import escape

import docx
import pymupdf
import pypdf
import pypdfium2
from pdfminer.high_level import extract_text

PAGE = "<text:page-number/>"
HYPHENATED = '<style:text-properties fo:language="en" fo:country="US" fo:hyphenate="true"/>'
# For each layout: the paragraphs' properties, the header, and the footer.
LAYOUTS = [
    ('fo:text-align="justify" fo:text-indent="0.3in" fo:margin-right="1.5in"', "", PAGE),
    (
        'fo:line-height="200%" fo:text-indent="0.5in"',
        f"Case 1:20-cv-00417 Document 12 Filed 01/02/20 Page {PAGE} of 30",
        f"- {PAGE} -",
    ),
    ('fo:margin-bottom="0.15in"', "Memorandum Opinion and Order", f"Page {PAGE} of 30"),
]
# With `--form`, every layout also has these properties of its page, and these styles.
FORMS = {
    "plain": ("", ""),
    "ruled": (
        "",
        '<text:linenumbering-configuration text:number-lines="true" text:increment="1" '
        'text:restart-on-page="true" text:offset="0.25in" style:num-format="1"/>',
    ),
    "columns": ('<style:columns fo:column-count="2" fo:column-gap="0.25in"/>', ""),
}
KINDS = ["phrase", "phrase at a mark", "/s hit", "/s miss", "/p hit", "/p miss"]
MARK = r"\[(\d+)\]"


def opinions(path: Path) -> Iterator[tuple[list[str], dict[str, str]]]:
    """The paragraphs and the footnotes of each opinion that has three footnotes or more."""
    for line in gzip.decompress(path.read_bytes()).splitlines():
        body, _, rest = (
            re.sub(r" ?\*\d+", "", json.loads(line)["text"]).replace("\x97", "—").partition("\nNOTES\n")
        )
        pieces = re.split(rf"\n{MARK} ", rest)
        notes = dict(zip(pieces[1::2], pieces[2::2], strict=True))
        if (
            len(notes) >= 3
            and re.findall(MARK, body) == list(notes)
            and not re.search("[\f\x80-\x9f]", body + rest)
        ):
            yield [paragraph.strip() for paragraph in body.strip().split("\n\n")], notes


def typeset(paragraphs: list[str], notes: dict[str, str], layout: tuple[str, str, str], form: str) -> str:
    def footnote(mark: re.Match[str]) -> str:
        body = f'<text:p text:style-name="Footnote">{escape(notes[mark[1]])}</text:p>'
        return f'<text:note text:note-class="footnote"><text:note-body>{body}</text:note-body></text:note>'

    properties, header, footer = layout
    page, styles = FORMS[form]
    if form == "columns":
        properties = properties.replace('fo:margin-right="1.5in"', "")
    spaces = {"office": "office", "text": "text", "style": "style", "fo": "xsl-fo-compatible"}
    names = " ".join(
        f'xmlns:{key}="urn:oasis:names:tc:opendocument:xmlns:{it}:1.0"' for key, it in spaces.items()
    )
    body = "".join(
        f'<text:p text:style-name="P">{re.sub(MARK, footnote, escape(it))}</text:p>' for it in paragraphs
    )
    return f"""<?xml version="1.0" encoding="UTF-8"?>
<office:document {names} office:version="1.2" office:mimetype="application/vnd.oasis.opendocument.text">
<office:styles><style:style style:name="P" style:family="paragraph">
<style:paragraph-properties {properties} text:number-lines="true"/>
{HYPHENATED}</style:style>{styles}</office:styles>
<office:automatic-styles><style:page-layout style:name="L">
<style:page-layout-properties fo:page-width="8.5in" fo:page-height="11in" fo:margin="1in">{page}
</style:page-layout-properties>
<style:header-style><style:header-footer-properties fo:margin-bottom="0.2in"/></style:header-style>
<style:footer-style><style:header-footer-properties fo:margin-top="0.2in"/></style:footer-style>
</style:page-layout></office:automatic-styles>
<office:master-styles><style:master-page style:name="Standard" style:page-layout-name="L">
<style:header><text:p>{header}</text:p></style:header><style:footer><text:p>{footer}</text:p></style:footer>
</style:master-page></office:master-styles>
<office:body><office:text>{body}</office:text></office:body></office:document>"""


def read_back(source: Path) -> dict[str, str]:
    """The text as each reader gives it. Pages are joined by a line end, unless the reader joins them."""
    pdf = source.with_suffix(".pdf")
    return {
        "pdftotext": subprocess.check_output(["pdftotext", pdf, "-"], text=True),
        "pdftotext -layout": subprocess.check_output(["pdftotext", "-layout", pdf, "-"], text=True),
        "pypdfium2": "\n".join(page.get_textpage().get_text_range() for page in pypdfium2.PdfDocument(pdf)),
        "pdfminer": extract_text(pdf),
        "PyMuPDF": "\n".join(page.get_text() for page in pymupdf.open(pdf)),
        "pypdf": "\n".join(page.extract_text() for page in pypdf.PdfReader(pdf).pages),
        "saved as text": source.with_suffix(".txt").read_text(),
        "python-docx": "\n".join(
            it.text for it in docx.Document(str(source.with_suffix(".docx"))).paragraphs
        ),
    }


def imported(program: Path, file: Path) -> str:
    return str(json.loads(subprocess.check_output([program, "import", "--dry-run", file]))["text"])


def queries(paragraphs: list[str], chance: random.Random) -> Iterator[tuple[str, str]]:
    """Queries with their kinds. Connectors join words that the opinion has only once."""
    whole = " ".join(paragraphs).lower()

    def rare(text: str) -> list[str]:
        return [word for word in re.findall(r"(?<= )[a-z]{5,}(?=[ ,.])", text) if whole.count(word) == 1]

    for paragraph in paragraphs:
        for run in re.findall(r"(?<= )(?:[a-z]+,? ){5}[a-z]+(?=[ ,.])", paragraph):
            yield "phrase", f'"{run}"'
        for before, after in re.findall(r'(?<= )(\w+ \(?\w+)[.,;")]*\[\d+\] (\w+ \w+)(?=[ ,])', paragraph):
            yield "phrase at a mark", f'"{before} {after}"'
    sentences = [it for paragraph in paragraphs for it in re.split(r'(?<=[.\]"]) (?=[A-Z])', paragraph)]
    for connector, units in (("/s", sentences), ("/p", paragraphs)):
        for first, second in itertools.pairwise(map(rare, units)):
            if len(first) > 1:
                yield f"{connector} hit", f"{first[0]} {connector} {first[-1]}"
            if first and second:
                yield f"{connector} miss", f"{chance.choice(first)} {connector} {chance.choice(second)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("opinions", "folder", "verdicts"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--skip", type=int, default=0, help="how many opinions to pass over")
    parser.add_argument("--count", type=int, default=45)
    parser.add_argument("--form", choices=FORMS, default="plain")
    parser.add_argument("--tidemark", type=Path, help="also read the files with this program")
    options = parser.parse_args()

    def verdicts(text: str, cases: list[tuple[str, str]]) -> list[bool]:
        line = json.dumps([text, [query for _, query in cases]])
        return list(json.loads(subprocess.check_output([options.verdicts], input=line, text=True)))

    chosen = list(itertools.islice(opinions(options.opinions), options.skip, options.skip + options.count))
    sources = [options.folder / f"{number}.fodt" for number in range(len(chosen))]
    saved = options.folder / "texts.json"
    if not saved.exists():
        options.folder.mkdir(exist_ok=True)
        for source, opinion, layout in zip(sources, chosen, itertools.cycle(LAYOUTS)):
            source.write_text(typeset(*opinion, layout, options.form))
        for kind in ("pdf", "txt:Text (encoded):UTF8", "docx"):
            subprocess.check_output(["soffice", "--convert-to", kind, "--outdir", options.folder, *sources])
        saved.write_text(json.dumps([read_back(source) for source in sources]))

    outcomes: dict[str, dict[str, list[bool]]] = defaultdict(lambda: defaultdict(list))
    wrong = []
    for number, texts in enumerate(json.loads(saved.read_text())):
        paragraphs, notes = chosen[number]
        for kind in (".pdf", ".docx") if options.tidemark else ():
            texts[f"tidemark import {kind}"] = imported(options.tidemark, sources[number].with_suffix(kind))
        cases = list(queries(paragraphs, random.Random(number)))
        clean = verdicts("\n\n".join([*paragraphs, *notes.values()]), cases)
        cases = [
            case for case, matches in zip(cases, clean, strict=True) if matches != case[0].endswith("miss")
        ]
        for reader, text in texts.items():
            for (kind, query), found in zip(cases, verdicts(text, cases), strict=True):
                wanted = not kind.endswith("miss")
                outcomes[reader][kind].append(found == wanted)
                if found != wanted:
                    wrong.append([number, reader, kind, query])
    (options.folder / "wrong.json").write_text(json.dumps(wrong))

    print("Right verdicts in percent.\n")
    print("| Reader |", " | ".join(f"{kind} ({len(outcomes['pypdf'][kind])})" for kind in KINDS), "|")
    print("| --- " * (1 + len(KINDS)) + "|")
    for reader, kinds in outcomes.items():
        shares = (100 * sum(kinds[kind]) / len(kinds[kind]) for kind in KINDS)
        print(f"| {reader} |", " | ".join(f"{share:.1f}" for share in shares), "|")


if __name__ == "__main__":
    main()
