"""Imports small models of transformers' families and tasks, and checks each against PyTorch.

Usage: tasks.py PART PARTS [FAMILY...]. An accepted pair's line ends with the hash of its graph.
"""

# ruff: noqa: SIM905

import hashlib
import sys
import warnings

import msgspec
import numpy as np
import torch
import transformers
from families import KINDS, OWN, SIZES

import samebits
from samebits.reference.imports import require_as_in_pytorch

FAMILIES = [
    *KINDS,
    *"""llama mistral gemma2 bert roberta distilbert albert electra deberta deberta-v2 modernbert
    xlm-roberta mpnet mobilebert convbert roformer ernie megatron-bert squeezebert nystromformer
    data2vec-text esm xlm flaubert layoutlm rembert t5 mt5 bart mbart marian pegasus m2m_100
    blenderbot plbart codegen ctrl openai-gpt persimmon glm glm4 arcee apertus diffllama mixtral
    qwen2_moe jetmoe vit deit beit dinov2 convnext swin""".split(),
]
HEADS = """CausalLM MaskedLM SequenceClassification TokenClassification QuestionAnswering
Seq2SeqLM ImageClassification""".split()
OTHER_SIZES = dict.fromkeys("encoder_ffn_dim decoder_ffn_dim d_ff hidden_dim ffn_dim".split(), 64)
OTHER_SIZES |= {"decoder_layers": 2, "decoder_attention_heads": 4, "num_decoder_layers": 2}
OTHER_SIZES |= {"embedding_size": 32, "d_kv": 8, "image_size": 32, "patch_size": 8}
OTHER_SIZES |= {"true_hidden_size": 32, "intra_bottleneck_size": 32, "pooler_hidden_size": 32}


def data_for(head):
    draw = np.random.default_rng(0)
    classes, lengths = draw.integers(0, 2, 8), draw.integers(4, 7, (8, 1))
    if head == "ImageClassification":
        return {"pixel_values": draw.normal(size=(8, 3, 32, 32)), "labels": classes}
    real = np.arange(6) < lengths
    ids = np.where(np.arange(6) == lengths - 1, 2, draw.integers(3, 50, (8, 6))) * real
    data = {"input_ids": ids, "attention_mask": real.astype(int)}
    if head == "QuestionAnswering":
        return data | {"start_positions": classes, "end_positions": classes + 1}
    if head == "SequenceClassification":
        return data | {"labels": classes}
    return data | {"labels": np.where(real, ids % 2 if "Token" in head else ids, -100)}


def verdict(config, head):
    torch.manual_seed(0)
    data = data_for(head)
    try:
        module = getattr(transformers, f"AutoModelFor{head}").from_config(config).train()
        module(**{k: torch.tensor(x, dtype=_dtype(x)) for k, x in data.items()}).loss.backward()
    except Exception as error:
        return "invalid", repr(error)
    try:
        model, weights = samebits.from_torch(module)
        job = samebits.Job(model, data, samebits.Train(1, 8), weights=weights)
        require_as_in_pytorch(job)
    except samebits.Refused as error:
        return "refused", str(error)
    except Exception as error:
        return "crashed", repr(error)
    return "agrees", hashlib.sha256(msgspec.json.encode(job.graph)).hexdigest()[:12]


def _dtype(array):
    return torch.float32 if array.dtype.kind == "f" else torch.int64


def config_of(family):
    default = transformers.AutoConfig.for_model(family)
    sizes = SIZES | {key: size for key, size in OTHER_SIZES.items() if hasattr(default, key)}
    sizes |= {"initializer_range": 0.1, "decoder_start_token_id": 1}
    return transformers.AutoConfig.for_model(family, **sizes | OWN.get(family, {}))


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    transformers.logging.set_verbosity_error()
    part, parts, *chosen = sys.argv[1:]
    for family in (chosen or FAMILIES)[int(part) :: int(parts)]:
        for head in HEADS:
            try:
                config = config_of(family)
            except Exception as error:
                print("invalid", family, repr(error)[:200], sep="\t", flush=True)
                break
            if type(config) in getattr(transformers, f"AutoModelFor{head}")._model_mapping:
                result, reason = verdict(config, head)
                print(result, family, head, " ".join(reason.split())[:400], sep="\t", flush=True)
