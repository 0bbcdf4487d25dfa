"""Jobs that differ in all that could matter. Each can be split 1, 2 or 4 ways."""

import numpy as np

COMMON = """
[train]
steps = 1000000
batch = {batch}
seed = {seed}
precision = "{precision}"
{more}
[schedule]
warmup = 300
"""
JOBS = {
    "tied llama with dropout": """
model = {kind="llama", dim=32, layers=2, heads=4, kv_heads=2, ffn=64, vocab=257, tied=true, \
dropout=0.1}
data = {kind="pydoc", seq=16}
optimizer = {clip=0.1}
""",
    "gpt2 with sgd": """
model = {kind="gpt2", dim=32, layers=2, heads=4, vocab=301, positions=12, attention_dropout=0.1}
data = {kind="zipf", seq=12}
optimizer = {kind="sgd", lr=0.05}
""",
    "masked llama with short epochs and held-out rows": """
model = {kind="llama", dim=48, layers=1, heads=4, kv_heads=1, ffn=96, vocab=99, qkv_bias=true}
data = {kind="tokens", files="tokens.npy", mask="mask.npy", seq=16, held_out=30}
eval = {every=7, batches=2}
""",
}
LARGE_JOBS = {
    # Its products are large and shallow, so a TP group's members claim blocks of them.
    "wide": """
model = {kind="llama", dim=512, layers=2, heads=4, kv_heads=2, head_dim=16, ffn=128, vocab=257}
data = {kind="zipf", seq=512}
""",
    # A pass reads only 4 rows of its 460 MB of state, and a host has more shards than it writes at
    # once. So the next update overtakes a save.
    "heavy": """
model = {kind="gpt2", dim=64, layers=1, heads=4, vocab=257, positions=600000}
data = {kind="zipf", seq=4}
""",
    # It runs on many hosts, and has rows for every rank. A pass is too short to pay for finer
    # buckets, so it takes 20 MB of weights to make several.
    "crowd": """
model = {kind="llama", dim=256, layers=6, heads=4, kv_heads=4, ffn=768, vocab=257}
data = {kind="zipf", seq=8}
""",
    # Its 11 MB of weights cross slow links, so a fault finds frames waiting in the send window. On
    # a bucket's hosts, which share loopback, that window grows until it holds little back.
    "bulky": """
model = {kind="llama", dim=192, layers=6, heads=4, kv_heads=4, ffn=512, vocab=257}
data = {kind="zipf", seq=4}
""",
    # Each large matrix has 2M values, so its update has several threads and its pages are recycled.
    "broad": """
model = {kind="llama", dim=256, layers=1, heads=4, kv_heads=2, ffn=8192, vocab=8192, tied=true}
data = {kind="tokens", files="tokens.npy", mask="mask.npy", seq=16, held_out=30}
eval = {every=3, batches=1}
""",
    # Every recipe that sends or keeps something of its own. Its batch and mixture keep changing.
    "recipes": """
model = {kind="llama", dim=128, layers=2, heads=4, kv_heads=2, ffn=256, vocab=99, dropout=0.1}
optimizer = {kind="muon", groups=[{match="embed.*", lr=0.01}]}
eval = {every=7, batches=2, norms_every=5}
[data]
seq = 16
held_out = 8
sources.plain = {kind="tokens", files="more.npy", weight=[[1, 0.9], [30, 0.2], [200, 0.6]]}
sources.masked = {kind="tokens", files="tokens.npy", mask="mask.npy", weight=[[9, 0.5]]}
""",
    # It has far more compute than traffic, so a slow host's rows move to others.
    "uneven": """
model = {kind="llama", dim=128, layers=8, heads=4, kv_heads=4, ffn=384, vocab=257, dropout=0.1}
data = {kind="zipf", seq=512}
eval = {norms_every=2}
""",
    # Integer sums, so hosts claim rows during a step. Some rows have no target.
    "claimed": """
model = {kind="gpt2", dim=64, layers=2, heads=4, vocab=99, positions=16, dropout=0.1}
data = {kind="tokens", files="tokens.npy", mask="mask.npy", seq=16, held_out=30}
eval = {every=7, batches=2}
""",
    # The same with a delay, so two steps are in flight.
    "late": """
model = {kind="llama", dim=64, layers=2, heads=4, kv_heads=2, ffn=128, vocab=99, tied=true, \
dropout=0.1}
optimizer = {kind="muon"}
eval = {every=7, batches=2, norms_every=5}
[data]
seq = 16
held_out = 8
sources.plain = {kind="tokens", files="more.npy", weight=0.5}
sources.masked = {kind="tokens", files="tokens.npy", mask="mask.npy", weight=0.5}
""",
    # Its hosts ask for pipeline stages, and the first and the last of those share the embedding.
    "staged": """
model = {kind="llama", dim=64, layers=4, heads=4, kv_heads=2, ffn=128, vocab=99, tied=true, \
dropout=0.1}
data = {kind="tokens", files="tokens.npy", mask="mask.npy", seq=16, held_out=30}
eval = {every=7, batches=2, norms_every=5}
""",
    # Routed experts, balanced in both ways, in stages.
    "experts": """
data = {kind="tokens", files="tokens.npy", mask="mask.npy", seq=16, held_out=30}
eval = {every=7, batches=2}
[model]
kind = "llama"
dim = 64
layers = 3
heads = 4
ffn = 64
vocab = 99
experts = {count=8, choices=2, ffn=32, shared_ffn=32, balancing_loss=0.01, bias_rate=0.002}
""",
    # An import with the delta rule, the convolution and experts. It needs transformers.
    "hybrid": """
model = {pretrained="hybrid"}
data = {kind="tokens", files="tokens.npy", mask="mask.npy", seq=16, held_out=30}
eval = {every=7, batches=2}
""",
    # The same with no stages, and with rows so long that a pass can leave out their padding.
    "padded": """
model = {pretrained="hybrid"}
data = {kind="tokens", files="tokens.npy", mask="mask.npy", seq=96, held_out=30}
eval = {every=7, batches=2}
""",
    # Each replica has several leaves from step 1 on, so a change of hosts finds finished ones.
    "spot": """
model = {kind="llama", dim=32, layers=3, heads=4, ffn=64, vocab=99, tied=true, dropout=0.1}
data = {kind="tokens", files="tokens.npy", mask="mask.npy", seq=16, held_out=30}
eval = {every=3, batches=1}
""",
    # Most of its state is frozen, and so is stored once.
    "lora": """
model = {kind="llama", dim=64, layers=3, heads=4, kv_heads=2, ffn=128, vocab=99}
lora = {rank=2, dropout=0.1, layers=["query", "value", "down"], train=["*norm"]}
data = {kind="tokens", files="tokens.npy", mask="mask.npy", seq=16, held_out=30}
eval = {every=7, batches=2}
""",
}
SCRIPTS = {"fed": ""}  # Their models and data are in Python.
# What the large jobs need of their hosts: whole TP groups, or much state for each rank.
HOSTS = {
    "wide": {"ranks": [2, 2, 4], "threads": [1, 2], "tp": [None, 2, 2, 4]},
    "heavy": {"ranks": [1, 1, 2], "tp": [None, 1]},
    "crowd": {"ranks": [1, 1, 1, 2], "tp": [1, 2]},
    "bulky": {"ranks": [1, 1, 2], "tp": [1]},
    "uneven": {"ranks": [1, 2, 2], "tp": [None, 1, 1, 2]},
    "staged": {"stages": [2, 2, 3]},
    "experts": {"stages": [2, 2, 3]},
    "hybrid": {"stages": [1, 2, 2]},
    "lora": {"stages": [1, 1, 2]},
    "spot": {"tp": [1, 1, 2], "ranks": [2]},
    "fed": {"tp": [None, 1, 1]},
}
BATCHES = {"wide": [3, 4, 6], "heavy": [3, 4, 6], "crowd": [17, 24], "bulky": [4, 6]}
BATCHES |= {"uneven": [7, 8, 10], "spot": [18, 24], "broad": [5, 6]}
LINKS = {"bulky": "100mbit"}
DISKS = {None: "256m", "recipes": "512m", "uneven": "2g", "claimed": "1g", "late": "1g"}
DISKS |= {"staged": "1g", "experts": "1g", "hybrid": "1g", "lora": "1g", "fed": "256m"}
DISKS |= {"spot": "256m", "padded": "1g", "broad": "4g"}
# Only traces show who had leaves, and which of the mechanisms that change no bit were at work.
# Every storm traces each generation's start and first step, and these trace more.
TRACES = {"uneven": {"trace.first": 1, "trace.last": 1000000}}
RAMP = [[4, 1], [11, 5], [25, 2], *([25 + 15 * n, 3 + n % 4] for n in range(1, 30))]
MUON = '[optimizer]\nkind = "muon"\n'
PRECISIONS = ("fp32", "bf16", "int8")
INTEGER = 'gradients = "integer"\nramp = [[4, 1], [11, 5], [25, 2]]\nskip = [3, 40]\n'
EITHER = [(p, more) for p in PRECISIONS for more in (INTEGER, f"{INTEGER}delay = 1\n{MUON}")]
# A precision and more of `[train]`, in place of the usual draw.
RECIPES = {
    "claimed": [(precision, INTEGER) for precision in PRECISIONS],
    "late": [(precision, f"{INTEGER}delay = 1\n") for precision in PRECISIONS],
    "staged": EITHER,
    "experts": EITHER,
    "lora": EITHER,
    "spot": [(p, more.replace(INTEGER, 'gradients = "integer"\n')) for p, more in EITHER],
    "fed": [
        ("fp32", "[optimizer]\n"),
        ("int8", f"{INTEGER}[optimizer]\n"),
        ("bf16", f"{INTEGER}delay = 1\n{MUON}"),
    ],
    "hybrid": [(precision, INTEGER) for precision in PRECISIONS],
    "padded": [("fp32", INTEGER), ("bf16", f"{INTEGER}delay = 1\n{MUON}"), ("bf16", "")],
    "bulky": [("fp32", ""), ("bf16", 'gradients = "bf16"\n')],
    "recipes": [("int8", f'gradients = "bf16"\nramp = {RAMP}\nskip = [3, 40]\n')],
    "uneven": [
        ("int8", 'gradients = "bf16"\n'),
        ("bf16", f'gradients = "bf16"\nramp = [[20, 6], [45, 5]]\n{MUON}'),
        ("fp32", ""),
    ],
}


def write_hybrid(folder):
    """Publishes a small Qwen3-Next with random weights."""
    import transformers

    transformers.set_seed(0)
    config = transformers.Qwen3NextConfig(
        vocab_size=99,
        hidden_size=32,
        num_hidden_layers=2,
        layer_types=["linear_attention", "full_attention"],
        num_attention_heads=4,
        num_key_value_heads=4,
        head_dim=16,
        linear_num_key_heads=4,
        linear_num_value_heads=8,
        linear_key_head_dim=8,
        linear_value_head_dim=8,
        num_experts=4,
        num_experts_per_tok=2,
        moe_intermediate_size=32,
        shared_expert_intermediate_size=32,
    )
    transformers.Qwen3NextForCausalLM(config).save_pretrained(folder)


def write_job(folder, name, random, takes_fleet_step=False, has_delay=True):
    """The path of a config for the job `name`."""
    numbers = np.random.default_rng(random.getrandbits(32))
    width = 97 if name == "padded" else 17
    np.save(folder / "tokens.npy", numbers.integers(99, size=(131, width), dtype=np.uint16))
    lengths = numbers.integers(-3, width + 1, size=(131, 1))  # some rows have no target at all
    np.save(folder / "mask.npy", np.arange(width) < lengths)
    np.save(folder / "more.npy", numbers.integers(99, size=(57, 17), dtype=np.uint16))
    if name in ("hybrid", "padded"):
        write_hybrid(folder / "hybrid")
    batch, seed = random.choice(BATCHES.get(name, [7, 12, 15])), random.randrange(1000)
    recipes = RECIPES.get(name, [("fp32", ""), ("bf16", "")])
    text = (JOBS | LARGE_JOBS | SCRIPTS)[name]
    if takes_fleet_step:
        recipes = [each for each in RECIPES.get(name, EITHER) if "delay" in each[1]] or EITHER[1::2]
    precision, more = random.choice(recipes)
    common = COMMON.format(batch=batch, seed=seed, precision=precision, more=more)
    text += common
    if not has_delay:
        text = text.replace("delay = 1\n", "").replace('"muon"', '"adamw"')
    (folder / "job.toml").write_text(text)
    return folder / "job.toml"
