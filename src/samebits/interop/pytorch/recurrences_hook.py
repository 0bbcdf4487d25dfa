"""Makes transformers' gated delta rule export as one operation, and refuses its other scans.

Every family's file has these functions under the same names, as the fallbacks of GPU kernels.
"""

import inspect
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from typing import Any

import torch

from samebits.errors import Refused
from samebits.interop.pytorch.installed_code import is_users

_DELTA_RULES = ("torch_chunk_gated_delta_rule", "torch_recurrent_gated_delta_rule")
_BY_TOKEN = ("query", "key", "value", "g", "beta")  # their arguments
_PIECE = 256  # tokens, which are whole chunks of theirs
_OTHER_SCANS = {
    "mamba_selective_scan": "Mamba's selective scan",
    "mamba2_chunk_scan": "Mamba2's scan",
    "chunk_kimi_delta_attention": "Kimi's delta attention, with its decay for each feature",
}

# These have only shapes, since nothing but an export ever calls them. No rule translates the
# second, so a loss that reads a last state is refused.
_LIBRARY = torch.library.Library("samebits", "FRAGMENT")
_LIBRARY.define(
    "gated_delta_rule(Tensor q, Tensor k, Tensor v, Tensor log_decay, Tensor beta, bool normalize)"
    " -> Tensor"
)
_LIBRARY.define("last_state_of_the_delta_rule(Tensor k, Tensor v) -> Tensor")
torch.library.register_fake(
    "samebits::gated_delta_rule", lambda q, k, v, *_: q.new_empty(v.shape), lib=_LIBRARY
)
torch.library.register_fake(
    "samebits::last_state_of_the_delta_rule",
    lambda k, v: k.new_empty(v.shape[0], v.shape[2], k.shape[3], v.shape[3]),
    lib=_LIBRARY,
)


def _by_name(function: Any, args: Any, kwargs: Mapping[str, Any]) -> dict[str, Any]:
    return {**dict(zip(inspect.signature(function).parameters, args, strict=False)), **kwargs}


def _delta_rule(function: Any, *args: Any, **kwargs: Any) -> tuple[Any, Any]:
    given = _by_name(function, args, kwargs)
    for name in ("initial_state", "cu_seqlens", "seq_idx"):
        if given.get(name) is not None:
            raise Refused(
                f"Can't import the gated delta rule with `{name}`. Its state starts at zero. "
                "For packed rows, give the model inputs, targets and documents, as Tokens do."
            )
    q, k, v, log_decay, beta = (given[name] for name in _BY_TOKEN)
    normalize = bool(given.get("use_qk_l2norm_in_kernel"))
    result = torch.ops.samebits.gated_delta_rule(q, k, v, log_decay, beta, normalize)
    if not given.get("output_final_state"):
        return result, None
    return result, torch.ops.samebits.last_state_of_the_delta_rule(k, v)


def _refuse(what: str, *args: Any, **kwargs: Any) -> None:
    raise Refused(
        f"Can't import {what}. The layers with a state that samebits has are the gated delta "
        "rule and the causal convolution."
    )


def _only_in_this_thread(ours: Callable[..., Any], theirs: Callable[..., Any]) -> Any:
    """A function that is `ours` in this thread, and `theirs` in any other that runs a model."""
    thread = threading.get_ident()

    def either(*args: Any, **kwargs: Any) -> Any:
        return (ours if threading.get_ident() == thread else theirs)(*args, **kwargs)

    return either


@contextmanager
def _replacing(module: Any, ours: Mapping[str, Callable[..., Any]]) -> Iterator[None]:
    """Each of `ours` gets the function of that name first. A user's own function stays as it is."""
    homes = {kind.__module__ for part in module.modules() for kind in type(part).__mro__}
    files = (sys.modules[home] for home in homes if home.startswith("transformers.models."))
    with ExitStack() as undo:
        for file in files:
            for name in vars(file).keys() & ours.keys():
                theirs = getattr(file, name)
                function = getattr(theirs, "forward", theirs)  # `kernels` makes it a module.
                if not is_users(function):
                    undo.callback(setattr, file, name, theirs)
                    setattr(file, name, _only_in_this_thread(partial(ours[name], function), theirs))
        yield


def recurrences_as_one_operation(module: Any) -> AbstractContextManager[None]:
    refusals = {name: partial(_refuse, what) for name, what in _OTHER_SCANS.items()}
    return _replacing(module, dict.fromkeys(_DELTA_RULES, _delta_rule) | refusals)


def delta_rule_in_pieces(module: Any) -> AbstractContextManager[None]:
    """Runs transformers' delta rule in pieces, since one call's backward takes quadratic time."""
    return _replacing(module, {_DELTA_RULES[0]: _piece_by_piece})


def _piece_by_piece(function: Any, *args: Any, **kwargs: Any) -> tuple[Any, Any]:
    given = _by_name(function, args, kwargs)
    state, results = given.get("initial_state"), []
    for piece in zip(*(given[name].split(_PIECE, 1) for name in _BY_TOKEN), strict=True):
        own = dict(zip(_BY_TOKEN, piece, strict=True))
        result, state = function(
            **given | own | {"initial_state": state, "output_final_state": True}
        )
        results.append(result)
    return torch.cat(results, 1), state if given.get("output_final_state") else None
