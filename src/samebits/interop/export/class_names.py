"""The class that a user names for an export: `transformers.NAME`, or else one of their own."""

from typing import NamedTuple

from samebits.errors import Refused

_STOCK = "transformers."


class NamedClass(NamedTuple):
    name: str
    is_stock: bool


def named_class(as_class: str | None) -> NamedClass | None:
    if as_class is None:
        return None
    if not isinstance(as_class, str) or not as_class.removeprefix(_STOCK).isidentifier():
        raise Refused(
            f"--as-class takes your own class's name, or one such as {_STOCK}LlamaForCausalLM, "
            f"not {as_class!r}."
        )
    return NamedClass(as_class.removeprefix(_STOCK), as_class.startswith(_STOCK))


def refusal_to_claim(problem: str, stock_name: str = "NAME") -> Refused:
    return Refused(
        f"{problem} Nothing was exported. To export without the comparison, name the class that "
        "loads the model (as_class=... in Python): --as-class YourClass for one of your own, or "
        f"--as-class {_STOCK}{stock_name} if you know that this one computes it."
    )
