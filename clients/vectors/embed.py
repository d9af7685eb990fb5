"""Embeds the glosses of Princeton's WordNet with all-MiniLM-L6-v2, for benchmark.py: `embed.py WORDNET OUTPUT`.

It needs numpy, onnxruntime, huggingface_hub and tokenizers<0.23, and takes a few minutes.
"""

import sys
from pathlib import Path

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer

MODEL = "Xenova/all-MiniLM-L6-v2"
BATCH = 32


def main(wordnet: Path, output: Path) -> None:
    files = [
        (wordnet / f"data.{part}").read_text(encoding="latin1") for part in ["noun", "verb", "adj", "adv"]
    ]
    glosses = [
        line.split("|", 1)[1].strip() for file in files for line in file.splitlines() if line[:2] != "  "
    ]
    tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json"))
    tokenizer.enable_padding()
    tokenizer.enable_truncation(128)
    model = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"))
    vectors = np.zeros((len(glosses), 384), "<f4")
    by_length = sorted(range(len(glosses)), key=lambda at: len(glosses[at]))
    for start in range(0, len(glosses), BATCH):
        places = by_length[start : start + BATCH]
        encoded = tokenizer.encode_batch([glosses[at] for at in places])
        ids, mask = np.array([it.ids for it in encoded]), np.array([it.attention_mask for it in encoded])
        [states] = model.run(None, {"input_ids": ids, "attention_mask": mask, "token_type_ids": 0 * ids})
        sums = (states * mask[..., None]).sum(1)
        vectors[places] = sums / np.linalg.norm(sums, axis=1, keepdims=True)
    vectors[np.random.default_rng(1).permutation(len(glosses))].tofile(output)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
