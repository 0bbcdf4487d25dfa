"""Asks transformers' `AutoTokenizer` what a tokenizer's files mean.

With PyTorch installed, importing transformers imports that too, which takes seconds and much
memory. So this file also runs as a program, in which PyTorch is hidden.
"""

import gc
import importlib
import json
import os
import subprocess
import sys
from typing import Any


def ask(source: str, revision: str | None) -> dict[str, Any]:
    """What `AutoTokenizer` makes of `source`.

    The answer has the whole `tokenizer.json` as `backend` and the special tokens as `keys`, or else
    an `error`.
    """
    # transformers would take a folder of the same name in place of the hub's commit.
    elsewhere = os.path.dirname(__file__) if revision and os.path.exists(source) else None
    if "transformers" in sys.modules and not elsewhere:
        return _answer(source, revision)
    line = [sys.executable, "-P", __file__, source, revision or ""]
    done = subprocess.run(
        line, capture_output=True, stdin=subprocess.DEVNULL, cwd=elsewhere, check=False
    )
    if done.returncode:
        return {"error": done.stderr.decode(errors="replace").strip().rpartition("\n")[2]}
    return dict(json.loads(done.stdout.splitlines()[-1]))


def _answer(source: str, revision: str | None) -> dict[str, Any]:
    try:
        made = importlib.import_module("transformers").AutoTokenizer.from_pretrained(
            source, revision=revision, local_files_only=True, trust_remote_code=False
        )
        keys = made.special_tokens_map | {"split_special_tokens": made.split_special_tokens}
        return {"backend": made.backend_tokenizer.to_str(), "keys": keys}
    except ModuleNotFoundError as error:
        return {"error": f"{error}. Run: pip install 'samebits[hf]'"}
    except Exception as error:  # the library raises nothing narrower
        return {"error": " ".join(str(error).split())}


if __name__ == "__main__":
    sys.modules["torch"] = None  # type: ignore[assignment]
    gc.disable()  # Collecting garbage, now and at the exit, would only keep the caller waiting.
    print(json.dumps(_answer(sys.argv[1], sys.argv[2] or None)), flush=True)
    os._exit(0)
