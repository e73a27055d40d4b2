"""`bench` draws the plain words `u s c title vii`, which are read as a citation that no document has. It calls the empty
answer a broken promise. With --control the words are no citation."""

from array import array
from itertools import accumulate
from pathlib import Path
from random import Random

from tools_lib import CONTROL, Cluster, main

SOUGHT = ("one two three four five" if CONTROL else "u s c title vii").split()
OTHERS = ["the", "motion", "for", "summary", "judgment", "is", "denied"]


def write_opinions(folder):
    """Two opinions, in the format of benchmarks/opinions.py. Searches are made of the first, and documents of the second."""
    words, chance = SOUGHT + OTHERS, Random(1)
    text = [*range(len(SOUGHT)), *chance.choices(range(len(SOUGHT), len(words)), k=2000)]
    ends = accumulate(len(word) + 1 for word in words)
    files = {
        "text.u24": b"".join(number.to_bytes(3, "little") for number in text),
        "opinions.u32": array("I", [len(SOUGHT), len(text)]),
        "chunks.utf8": "".join(word + "\n" for word in words).encode(),
        "chunks.u32": array(
            "I", [value for count, end in enumerate(ends, 1) for value in (end, count, count)]
        ),
        "pieces.u16": array("H", range(len(words))),
        "embeddings.f32": array("f", [chance.random() for _ in range(385 * len(words))]),
    }
    for name, content in files.items():
        (folder / name).write_bytes(content)


def case():
    cluster = Cluster(dims=(16, 16))
    write_opinions(Path(cluster.folder))
    options = "--only words --query-words 5 --documents 1000 --searches 10 --writes 10 --seconds 3 --warm-up 2 --pagers 0 --checks 0"
    done = cluster.client(
        "bench", "run", "--opinions", cluster.folder, *options.split(), check=False, quiet=True
    )
    said = done.stdout + done.stderr
    print(said)
    is_flagged = "a hit list is short" in said
    assert is_flagged or done.returncode == 0
    return is_flagged


main(case)
