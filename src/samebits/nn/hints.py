"""What to write in place of the parts of PyTorch that tensors and modules lack."""

from samebits.errors import Refused

_INSTEAD = {
    "device to cpu cuda type_as half bfloat16 double": (
        "Leave it out: there is one device, and train.precision sets the precision."
    ),
    "long int": "Floats can't become integers. Put the integers in the data.",
    "max min": "Use amax, nn.maximum or nn.minimum.",
    "argmax argmin topk sort": "Use nn.argmax or nn.topk.",
    "cumsum take_along_dim": "Use the function of that name in nn.",
    "repeat": "Use expand, repeat_interleave or nn.cat.",
    "data zero_ fill_ normal_ uniform_ copy_ apply": (
        "A Parameter has no values yet. Set its init to a number, nn.normal or nn.uniform."
    ),
    "training train eval": "Leave it out: dropout is on in training, and off everywhere else.",
    "register_buffer": "Keep the NumPy array as an attribute. It becomes a constant.",
    "state_dict load_state_dict": "Use samebits.state_dict, and Job(..., weights=arrays).",
    "backward grad": "Return the loss from forward, and samebits.train does the rest.",
}


class Missing(Refused, AttributeError, TypeError):
    """A refusal that `hasattr` and PyTorch's operators still take for "not supported"."""


def missing(owner: object, name: str) -> AttributeError:
    problem = f"{type(owner).__name__} has no attribute {name!r}."
    for names, advice in _INSTEAD.items():
        if name in names.split():
            return Missing(f"{problem} {advice}")
    return AttributeError(problem, name=name, obj=owner)
