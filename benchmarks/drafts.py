"""Writes one draft as plain text, Markdown, Word or PDF, for `planted.py`.

A draft is a list of paragraphs and a list of notes. A paragraph that begins with `>` is a block quotation,
and `{1}` calls the first note.
"""

import io
import re
import textwrap
import zipfile
from collections.abc import Callable
from xml.sax.saxutils import escape

CALL = re.compile(r"\{(\d+)\}")
WORD = 'xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"'
LINK = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
FOOTER = ["MOTION TO DISMISS - {}", "EXAMPLE LAW GROUP", "100 Main Street, Suite 200", "(555) 555-0100"]
PAGE_LINES = 24


def wrapped(text: str, width: int) -> list[str]:
    return textwrap.wrap(text, width, break_on_hyphens=False, break_long_words=False)


def plain_text(paragraphs: list[str], notes: list[str]) -> bytes:
    def paragraph(text: str) -> str:
        indent = "      " * text.startswith(">")
        return "\n".join(indent + line for line in wrapped(CALL.sub(r"[\1]", text.lstrip(">")), 72))

    labelled = [f"[{number}] {note}" for number, note in enumerate(notes, 1)]
    return "\n\n".join(map(paragraph, paragraphs + labelled)).encode()


def markdown(paragraphs: list[str], notes: list[str]) -> bytes:
    def paragraph(text: str) -> str:
        text = re.sub(r"\b([A-Z]\w+ v\. [A-Z]\w+),", r"[*\1*](https://cases.example/harlow-v-venn),", text)
        return CALL.sub(r"[^\1]", re.sub("^>", "> ", text)).replace("Id.", "_Id._")

    labelled = [f"[^{number}]: {note}" for number, note in enumerate(notes, 1)]
    return "\n\n".join(map(paragraph, paragraphs + labelled)).encode()


def word(paragraphs: list[str], notes: list[str]) -> bytes:
    def paragraph(text: str) -> str:
        indent = 'w:left="1440" w:right="1440"' if text.startswith(">") else 'w:firstLine="720"'
        runs = (
            f'<w:r><w:footnoteReference w:id="{piece}"/></w:r>'
            if place % 2
            else f'<w:r><w:t xml:space="preserve">{escape(piece)}</w:t></w:r>'
            for place, piece in enumerate(CALL.split(text.lstrip(">")))
        )
        return f"<w:p><w:pPr><w:ind {indent}/></w:pPr>{''.join(runs)}</w:p>"

    def links(kind: str, target: str) -> str:
        return f'<Relationships><Relationship Id="r" Type="{LINK}/{kind}" Target="{target}"/></Relationships>'

    feet = "".join(f'<w:footnote w:id="{n}">{paragraph(it)}</w:footnote>' for n, it in enumerate(notes, 1))
    body = "".join(map(paragraph, paragraphs))
    with zipfile.ZipFile(file := io.BytesIO(), "w") as package:
        package.writestr("_rels/.rels", links("officeDocument", "word/document.xml"))
        package.writestr("word/_rels/document.xml.rels", links("footnotes", "footnotes.xml"))
        package.writestr("word/document.xml", f"<w:document {WORD}><w:body>{body}</w:body></w:document>")
        package.writestr("word/footnotes.xml", f"<w:footnotes {WORD}>{feet}</w:footnotes>")
    return file.getvalue()


def drawn(x: float, y: float, size: int, line: str) -> str:
    """In Courier, with its calls raised."""
    escaped = re.sub(r"([()\\])", r"\\\1", line)
    pieces = (
        f"/F {7 if place % 2 else size} Tf {4 * (place % 2)} Ts ({piece}) Tj"
        for place, piece in enumerate(CALL.split(escaped))
    )
    return f"BT {x} {y} Td {' '.join(pieces)} ET"


def pdf(paragraphs: list[str], notes: list[str]) -> bytes:
    lines = []
    for text in paragraphs:
        is_block = text.startswith(">")
        for place, line in enumerate(wrapped(text.lstrip(">"), 44 if is_block else 59)):
            lines.append((144 if is_block else 72 + 36 * (place == 0), 30 if place == 0 else 16, line))
    streams = []
    for first in range(0, len(lines), PAGE_LINES):
        page, y = [], 760
        for x, step, line in lines[first : first + PAGE_LINES]:
            page.append(drawn(x, y := y - step, 12, line))
        y = 170
        for number in CALL.findall(" ".join(it[2] for it in lines[first : first + PAGE_LINES])):
            for line in wrapped(f"{{{number}}} {notes[int(number) - 1]}", 70):
                page.append(drawn(72, y := y - 12, 10, line))
        if len(lines) > PAGE_LINES:
            page += [drawn(72, 70 - 11 * n, 9, it.format(len(streams) + 1)) for n, it in enumerate(FOOTER)]
        streams.append("\n".join(page).encode("cp1252", "replace"))
    kids = " ".join(f"{4 + 2 * place} 0 R" for place in range(len(streams)))
    objects = [
        b"<</Type/Catalog/Pages 2 0 R>>",
        f"<</Type/Pages/Kids[{kids}]/Count {len(streams)}>>".encode(),
        b"<</Type/Font/Subtype/Type1/BaseFont/Courier/Encoding/WinAnsiEncoding>>",
    ]
    for stream in streams:
        sheet = b"/Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Resources<</Font<</F 3 0 R>>>>"
        objects.append(b"<<%b/Contents %d 0 R>>" % (sheet, len(objects) + 2))
        objects.append(b"<</Length %d>>\nstream\n%b\nendstream" % (len(stream), stream))
    file, table = b"%PDF-1.4\n", b"xref\n0 %d\n0000000000 65535 f \n" % (len(objects) + 1)
    for place, body in enumerate(objects, 1):
        table += b"%010d 00000 n \n" % len(file)
        file += b"%d 0 obj\n%b\nendobj\n" % (place, body)
    end = b"trailer<</Size %d/Root 1 0 R>>\nstartxref\n%d\n%%%%EOF\n" % (len(objects) + 1, len(file))
    return file + table + end


FORMATS: dict[str, Callable[[list[str], list[str]], bytes]] = {
    "text": plain_text,
    "Markdown": markdown,
    "Word": word,
    "PDF": pdf,
}
