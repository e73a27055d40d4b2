"""Makes the folder that the real-text workload of `tidemark bench` reads.

    git clone --bare https://github.com/brianwc/bulk_scotus
    pip install numpy 'tokenizers>=1' safetensors huggingface_hub
    python benchmarks/opinions.py bulk_scotus.git FOLDER

The text is the US Supreme Court's opinions, as Free Law Project's CourtListener has them (CC0). The vectors
are the input embeddings of all-MiniLM-L6-v2, centred and turned to their principal axes.

A chunk is a run of characters between spaces, with its punctuation. The files hold little-endian numbers:

    text.u24        every opinion's chunks in order; the top bit says that a paragraph starts there
    opinions.u32    where each opinion ends in text.u24
    chunks.utf8     the distinct chunks, each followed by a space
    chunks.u32      for each: its end in chunks.utf8, its end in pieces.u16, and its word's rank by frequency
    pieces.u16      each chunk's word pieces
    embeddings.f32  for each word piece: its inverse document frequency, then 384 values
"""

import html
import itertools
import json
import re
import subprocess
import sys
from multiprocessing import Pool
from pathlib import Path

import numpy as np
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray
from safetensors.numpy import load_file
from tokenizers import Tokenizer

COMMIT = "7dd89911b5f10a9367af293efb5fadddabcf2d8e"
MODEL = "sentence-transformers/all-MiniLM-L6-v2"
PARAGRAPH = 1 << 23
# Shorter opinions are one-line orders, from which no window can be cut.
LEAST_CHUNKS = 60
# The weights and the axes are fitted to this many windows of this many chunks.
SAMPLE, WINDOW = 200_000, 80


def paragraphs(git: str, path: str) -> list[str]:
    opinion = json.loads(subprocess.check_output(["git", "-C", git, "show", f"{COMMIT}:{path}"]))
    text = opinion["plain_text"] or ""
    if not text.strip():
        markup = opinion["html_lawbox"] or opinion["html"] or ""
        markup = re.sub(r"</?(?:p|div|h\d|center|blockquote)\b[^>]*>", "\n\n", markup)
        text = html.unescape(re.sub(r"<[^>]*>", "", re.sub(r"<br[^>]*>", " ", markup)))
    return [paragraph for paragraph in re.split(r"\n\s*\n", text) if paragraph.strip()]


def read_opinions(git: str) -> tuple[list[str], list[NDArray[np.uint32]]]:
    """The distinct chunks, and each opinion as their numbers."""
    listing = subprocess.check_output(["git", "-C", git, "ls-tree", "-r", "--name-only", COMMIT], text=True)
    paths = re.findall(r"^\d+s/\d+/\d+\.json$", listing, re.MULTILINE)
    numbers: dict[str, int] = {}
    opinions = []
    with Pool() as pool:
        for opinion in pool.starmap(paragraphs, [(git, path) for path in paths], 64):
            text: list[int] = []
            for paragraph in opinion:
                start = len(text)
                text += [numbers.setdefault(chunk, len(numbers)) for chunk in paragraph.split()]
                text[start] |= PARAGRAPH
            if len(text) >= LEAST_CHUNKS:
                opinions.append(np.array(text, np.uint32))
    return list(numbers), opinions


def word_ranks(chunks: list[str], counts: NDArray[np.int64]) -> NDArray[np.int64]:
    """Chunks that differ only in case and punctuation are one word. Punctuation alone gets rank 0."""
    numbers = {"": 0}
    words = np.array([numbers.setdefault(re.sub(r"[\W_]", "", it.lower()), len(numbers)) for it in chunks])
    frequencies = np.bincount(words, counts)
    frequencies[0] = np.inf
    ranks: NDArray[np.int64] = np.argsort(np.argsort(-frequencies, kind="stable"))[words]
    return ranks


def embeddings(text: NDArray[np.uint32], pieces: list[list[int]]) -> NDArray[np.float32]:
    table = load_file(hf_hub_download(MODEL, "model.safetensors"))["embeddings.word_embeddings.weight"]
    windows = [
        np.array(
            [piece for chunk in text[start : start + WINDOW].tolist() for piece in pieces[chunk]], np.int32
        )
        for start in np.linspace(0, len(text) - WINDOW, SAMPLE, dtype=np.int64)
    ]
    holders = np.bincount(np.concatenate([np.unique(window) for window in windows]), minlength=len(table))
    weights = np.log((SAMPLE + 2) / (holders + 1)).astype(np.float32)
    means = np.array([weights[it] @ table[it] / weights[it].sum() for it in windows if len(it)])
    axes = np.linalg.eigh(np.cov(means.T))[1][:, ::-1]
    return np.column_stack([weights, (table - means.mean(axis=0)) @ axes]).astype("<f4")


def main(git: str, folder: Path) -> None:
    chunks, opinions = read_opinions(git)
    marked = np.concatenate(opinions).astype("<u4")
    text = marked & np.uint32(PARAGRAPH - 1)
    tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json")).compile()
    encodings = tokenizer.encode_batch(chunks, add_special_tokens=False, padding=None, truncation=None)
    pieces = [encoding.ids for encoding in encodings]
    spellings = [f"{chunk} ".encode(errors="replace") for chunk in chunks]
    ranks = word_ranks(chunks, np.bincount(text, minlength=len(chunks)))

    folder.mkdir(parents=True, exist_ok=True)
    (folder / "text.u24").write_bytes(marked.view(np.uint8).reshape(-1, 4)[:, :3].tobytes())
    np.cumsum([len(opinion) for opinion in opinions]).astype("<u4").tofile(folder / "opinions.u32")
    (folder / "chunks.utf8").write_bytes(b"".join(spellings))
    ends = [np.cumsum([len(it) for it in spellings]), np.cumsum([len(it) for it in pieces])]
    np.column_stack([*ends, ranks]).astype("<u4").tofile(folder / "chunks.u32")
    np.fromiter(itertools.chain.from_iterable(pieces), "<u2").tofile(folder / "pieces.u16")
    embeddings(text, pieces).tofile(folder / "embeddings.f32")
    print(f"{len(opinions)} opinions, {len(text)} chunks, {ranks.max()} distinct words")


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
