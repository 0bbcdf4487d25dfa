"""Tokenize the start of the learning corpus again, with a new vocabulary of 150,000.

python large_vocabulary.py DATA OUT.npy
"""

import sys
from pathlib import Path

import numpy as np
from tokenizers import ByteLevelBPETokenizer, Tokenizer

data = Path(sys.argv[1])
old = Tokenizer.from_file(str(data / "models/SmolLM2-135M/tokenizer.json"))
pieces = np.load(data / "corpus/scratch-train.npy")[:32_000_000].reshape(-1, 8000)
texts = [old.decode(piece.tolist(), skip_special_tokens=False) for piece in pieces]
new = ByteLevelBPETokenizer()
new.train_from_iterator(texts, 150_000, special_tokens=["<|endoftext|>"], show_progress=False)
batches = (new.encode_batch(texts[at : at + 200]) for at in range(0, len(texts), 200))
np.save(sys.argv[2], np.concatenate([np.uint32(x.ids) for batch in batches for x in batch]))
