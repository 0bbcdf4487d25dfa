"""Small PyTorch modules, written as their authors would write them, and data for them."""

import math

from tests import needs

torch = needs.module("torch")
nn, F = torch.nn, torch.nn.functional
ROWS, LENGTH, VOCAB = 6, 10, 50


class SelfAttention(nn.Module):
    def __init__(self, dim, heads, fused, dropout):
        super().__init__()
        self.heads, self.fused, self.drop = heads, fused, nn.Dropout(dropout)
        self.c_attn, self.c_proj = nn.Linear(dim, 3 * dim), nn.Linear(dim, dim)
        self.register_buffer("bias", torch.ones(16, 16).tril().view(1, 1, 16, 16))

    def forward(self, x):
        rows, length, dim = x.size()
        parts = self.c_attn(x).split(dim, dim=2)
        q, k, v = (part.view(rows, length, self.heads, -1).transpose(1, 2) for part in parts)
        if self.fused:
            y = F.scaled_dot_product_attention(q, k, v, is_causal=True)
        else:
            scores = (q @ k.transpose(-2, -1)) * (1.0 / math.sqrt(k.size(-1)))
            scores = scores.masked_fill(self.bias[:, :, :length, :length] == 0, float("-inf"))
            y = self.drop(F.softmax(scores, dim=-1)) @ v
        return self.c_proj(y.transpose(1, 2).contiguous().view(rows, length, dim))


class Block(nn.Module):
    def __init__(self, dim, *attention):
        super().__init__()
        self.ln_1, self.attn = nn.LayerNorm(dim), SelfAttention(dim, *attention)
        self.ln_2 = nn.LayerNorm(dim)
        self.mlp = nn.Sequential(nn.Linear(dim, 4 * dim), nn.GELU(), nn.Linear(4 * dim, dim))

    def forward(self, x):
        x = x + self.attn(self.ln_1(x))
        return x + self.mlp(self.ln_2(x))


class NanoGPT(nn.Module):
    def __init__(self, fused=False, dropout=0.0, dim=32):
        super().__init__()
        self.wte, self.wpe = nn.Embedding(VOCAB, dim), nn.Embedding(16, dim)
        self.h = nn.ModuleList(Block(dim, 4, fused, dropout) for _ in range(2))
        self.ln_f, self.lm_head = nn.LayerNorm(dim), nn.Linear(dim, VOCAB, bias=False)
        self.wte.weight = self.lm_head.weight

    def forward(self, inputs, targets=None):
        x = self.wte(inputs) + self.wpe(torch.arange(inputs.size(1), device=inputs.device))
        for block in self.h:
            x = block(x)
        logits = self.lm_head(self.ln_f(x))
        if targets is None:
            return logits, None
        flat = logits.view(-1, logits.size(-1))
        return logits, F.cross_entropy(flat, targets.view(-1), ignore_index=-1)


class Encoder(nn.Module):
    """nn.MultiheadAttention moves the batch to axis 1, and merges it with the heads."""

    def __init__(self):
        super().__init__()
        self.embed, self.head = nn.Embedding(VOCAB, 32), nn.Linear(32, 2)
        layer = nn.TransformerEncoderLayer(32, 4, 64, dropout=0.0, batch_first=True)
        self.layers = nn.TransformerEncoder(layer, 1)

    def forward(self, input_ids, attention_mask, labels):
        x = self.layers(self.embed(input_ids), src_key_padding_mask=attention_mask == 0)
        return F.cross_entropy(self.head(x.mean(1)), labels)


def tokens(length=LENGTH, vocab=VOCAB):
    return torch.randint(3, vocab, (ROWS, length), generator=torch.Generator().manual_seed(0))


def sentences(vocab=VOCAB):
    """Rows of unequal length, padded with token 0, and a class for each."""
    mask = (torch.arange(LENGTH) < torch.arange(LENGTH - ROWS, LENGTH)[:, None] + 1).long()
    ids = tokens(vocab=vocab) * mask
    return {"input_ids": ids, "attention_mask": mask, "labels": torch.arange(ROWS) % 2}


def small(kind, head="CausalLM", **keys):
    """A random transformers model, with no gain of 1 and no bias of 0."""
    transformers = needs.module("transformers")
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 2}
    sizes |= {"num_attention_heads": 4, "vocab_size": VOCAB, "max_position_embeddings": 64}
    special = {"pad_token_id": 0, "bos_token_id": 1, "eos_token_id": 2}
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(kind, **sizes | special | keys)
    module = getattr(transformers, f"AutoModelFor{head}").from_config(config).eval()
    for parameter in module.parameters():
        parameter.data += 0.1 * torch.randn_like(parameter)
    return module
