"""Small tokenizers of the two families that published models use."""

import json
from pydoc_data.topics import topics

from tests import needs

TEXT = topics["types"]


def _saved(tokenizer, folder, end):
    folder.mkdir(parents=True, exist_ok=True)
    tokenizer.save(str(folder / "tokenizer.json"))
    (folder / "tokenizer_config.json").write_text(json.dumps({"eos_token": end}))
    return tokenizer


def byte_level(folder):
    """As GPT-2, Qwen2 and SmolLM2 have. Token 0 ends a document."""
    library = needs.module("tokenizers")
    tokenizer = library.ByteLevelBPETokenizer()
    tokenizer.train_from_iterator([TEXT], 400, special_tokens=["<end>"], show_progress=False)
    return _saved(tokenizer, folder, "<end>")


def sentence_piece(folder):
    """As Llama 2 has: a space goes before every text. Tokens 0 and 1 start and end a document."""
    library = needs.module("tokenizers")
    tokenizer = library.SentencePieceBPETokenizer()
    special = ["<s>", "</s>", "<unk>"]
    tokenizer.train_from_iterator([TEXT], 400, special_tokens=special, show_progress=False)
    normalizers = library.normalizers
    steps = [normalizers.Prepend("\u2581"), normalizers.Replace(" ", "\u2581")]
    tokenizer.normalizer, tokenizer.pre_tokenizer = normalizers.Sequence(steps), None
    template = library.processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 0)])
    tokenizer.post_processor = template
    return _saved(tokenizer, folder, {"__type": "AddedToken", "content": "</s>"})


CHAT = (
    "{{ bos_token or '' }}{% for m in messages %}{{ m.role }}: {{ m.content }}{{ eos_token }}\n"
    "{% endfor %}"
)
SAMPLES = [
    "The type of  12345 isn't\n\n  known",
    " a space first, cafe\u0301 and \u4e16\u754c",
    "<tool>call</s> then<end> <pad>more <|endoftext|>",
    "\n",
]


def start_token(folder):
    """As Llama 3 has: byte-level, and token 0 goes before every text. Token 1 ends one."""
    library = needs.module("tokenizers")
    tokenizer = library.ByteLevelBPETokenizer()
    tokenizer.train_from_iterator([TEXT], 400, special_tokens=["<s>", "</s>"], show_progress=False)
    template = library.processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 0)])
    tokenizer.post_processor = template
    _saved(tokenizer, folder, "</s>")
    configure(folder, bos_token="<s>")
    return tokenizer


def configure(folder, name="tokenizer_config.json", **keys):
    path = folder / name
    path.write_text(json.dumps((json.loads(path.read_text()) if path.exists() else {}) | keys))


def auto(source):
    return needs.module("transformers").AutoTokenizer.from_pretrained(source)


def tokens(tokenizer, text):
    """What our tokenizer makes of a text, with its start."""
    return [*tokenizer.start, *tokenizer.encode([text], [False])[0].tolist()]
