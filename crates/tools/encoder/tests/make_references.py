"""Writes the tiny models in models/, and the vectors that the models' own libraries give in references/.

Needs torch, transformers, sentence-transformers and colbert-ai. The tiny models have random weights, and
sizes that divide into no tile.
"""

import json
import shutil
import string
import tempfile
from pathlib import Path

import torch
from colbert.infra import ColBERTConfig
from colbert.modeling.checkpoint import Checkpoint
from safetensors.torch import save_file
from sentence_transformers import SentenceTransformer
from transformers import BertConfig, BertModel, BertTokenizerFast

HERE = Path(__file__).parent
TEXTS = [
    "Qualified immunity",
    "The officers\u2019 search of the café violated 42 U.S.C. § 1983; see *692, *693!",
    "",
]
WORDS = "the of court search warrant qualified immunity officers violated see tax water rights"
# Enough of each real token vector to show any fault, while the files stay small.
KEPT_DIMS = 16


def make_tiny(folder: Path, colbert: bool) -> None:
    characters = string.ascii_lowercase + string.digits
    vocabulary = ["[PAD]", "[unused0]", "[unused1]", "[UNK]", "[CLS]", "[SEP]", "[MASK]", *string.punctuation]
    vocabulary += [
        *characters,
        *("##" + character for character in characters),
        *WORDS.split(),
    ]
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch:
        (Path(scratch) / "vocab.txt").write_text("\n".join(vocabulary))
        BertTokenizerFast(f"{scratch}/vocab.txt").backend_tokenizer.save(
            str(folder / "tokenizer.json"), False
        )
    config = BertConfig(
        vocab_size=len(vocabulary),
        hidden_size=36,
        intermediate_size=50,
        num_hidden_layers=2,
        num_attention_heads=2,
        max_position_embeddings=220 if colbert else 96,
        architectures=["HF_ColBERT" if colbert else "BertModel"],
    )
    config.to_json_file(folder / "config.json")
    weights = {
        name: torch.randn_like(value) * (1.0 if "word_embeddings" in name else 0.1)
        + ("LayerNorm.weight" in name)
        for name, value in BertModel(config, add_pooling_layer=False).state_dict().items()
    }
    if colbert:
        weights = {f"bert.{name}": value for name, value in weights.items()} | {
            "linear.weight": torch.randn(20, 36)
        }
    save_file(weights, folder / "model.safetensors", {"format": "pt"})


def rounded(values: torch.Tensor) -> list[float]:
    return [round(value, 5) for value in values.tolist()]


def unit_rows(rows: torch.Tensor) -> list[list[float]]:
    return [rounded(row[:KEPT_DIMS]) for row in torch.nn.functional.normalize(rows.float(), dim=-1)]


def sentence_cases(name: str) -> list[dict[str, object]]:
    model = SentenceTransformer(name)
    cases: list[dict[str, object]] = []
    for text in TEXTS:
        rows = model.encode(text, output_value="token_embeddings")[:, :128]
        units = torch.nn.functional.normalize(rows, dim=-1)
        pieces = model.tokenize([text])["input_ids"][0]
        by_piece = torch.stack([units[pieces == piece].sum(0) for piece in pieces.unique()])
        vector = model.encode(text, convert_to_tensor=True, normalize_embeddings=True)
        cases.append(
            {"text": text, "vector": rounded(vector), "query": unit_rows(rows), "filing": unit_rows(by_piece)}
        )
    return cases


def colbert_cases(name: str, dims: int) -> list[dict[str, object]]:
    model = Checkpoint(name, ColBERTConfig(checkpoint=name, dim=dims, gpus=0), verbose=0)
    return [
        {
            "text": text,
            "query": unit_rows(model.queryFromText([text])[0])
            if len(model.query_tokenizer.tok.tokenize(text)) < 30
            else None,
            "filing": unit_rows(model.docFromText([text], keep_dims=False)[0]),
        }
        for text in TEXTS
    ]


def main() -> None:
    torch.manual_seed(1)
    make_tiny(HERE / "models/sentence", colbert=False)
    make_tiny(HERE / "models/colbert", colbert=True)
    references = {
        "tiny-sentence": sentence_cases(str(HERE / "models/sentence")),
        "tiny-colbert": colbert_cases(str(HERE / "models/colbert"), 20),
        "all-MiniLM-L6-v2": sentence_cases("sentence-transformers/all-MiniLM-L6-v2"),
        "colbertv2.0": colbert_cases("colbert-ir/colbertv2.0", 128),
    }
    (HERE / "references").mkdir(exist_ok=True)
    for name, cases in references.items():
        (HERE / f"references/{name}.json").write_text(json.dumps(cases, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    main()
