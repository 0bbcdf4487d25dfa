"""Whether an address holds a run, or weights."""

from samebits.data.bucket import SCHEME, named
from samebits.store.backends.files import open_store
from samebits.store.log.records import last_index


def holds_weights(source: str) -> bool:
    """Whether `source` is a safetensors file in a bucket, or a folder with some and no run."""
    if not source.startswith(SCHEME) or last_index(open_store(source)) >= 0:
        return False
    return named(source).exists() or bool(named(source).glob("*.safetensors"))
