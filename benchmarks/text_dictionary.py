"""Shows how the keyword index's zstd dictionary was trained.

    python benchmarks/text_dictionary.py FOLDER legal.dictionary

FOLDER is what opinions.py makes: the US Supreme Court's opinions, from CourtListener (CC0).
Stored texts depend on the dictionary in crates/index/keyword/src, so that file must never be replaced.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

SAMPLES = 40_000
CHUNKS_A_SAMPLE = 100
PARAGRAPH = 1 << 23


def main(folder: Path, dictionary: str) -> None:
    text = np.memmap(folder / "text.u24", np.uint8, "r").reshape(-1, 3)
    spellings = (folder / "chunks.utf8").read_bytes()
    bounds = [0, *np.fromfile(folder / "chunks.u32", "<u4")[::3].tolist()]
    with tempfile.TemporaryDirectory() as samples:
        for start in range(0, len(text) - CHUNKS_A_SAMPLE, len(text) // SAMPLES):
            sample = b""
            for marked in (text[start : start + CHUNKS_A_SAMPLE] @ [1, 1 << 8, 1 << 16]).tolist():
                chunk = marked % PARAGRAPH
                sample = sample.rstrip() + b"\n\n" if marked >= PARAGRAPH else sample
                sample += spellings[bounds[chunk] : bounds[chunk + 1]]
            Path(samples, str(start)).write_bytes(sample.strip())
        options = ["-1", "--maxdict=32768", "--dictID=1", "-o", dictionary]
        subprocess.run(["zstd", "--train", "-r", samples, *options], check=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
