"""PyTorch tensors whose values stay in their files, and are read for each operation on them.

transformers loads such tensors like any others, with its own renamings and conversions, which only
record what to do at a read. Autograd saves them unread, so a pass holds one weight at a time.
"""

import copy
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.utils._python_dispatch import return_and_correct_aliasing
from torch.utils._pytree import tree_leaves, tree_map_only

from samebits.errors import Refused
from samebits.models.lazy_arrays import LazyArray

# Operations that copy without computing. Their results are lazy too.
_COPIES = ("cat", "stack", "clone", "_to_copy", "_unsafe_view")
_NEW_STORAGE = ("set_", "resize_", "resize_as_")

Read = Callable[[], Any]  # gives a new plain tensor


class _Storage:
    """The values of a lazy tensor and its views. Once something writes to them, they are held."""

    def __init__(self, read: Read) -> None:
        self.read = read
        self.held: Any = None

    def values(self) -> Any:
        return self.read() if self.held is None else self.held

    def hold(self) -> None:
        with torch.inference_mode(False):  # They outlast that mode.
            self.held = self.values()

    def __deepcopy__(self, memo: dict[int, Any]) -> "_Storage":
        twin = _Storage(self.read)
        twin.held = copy.deepcopy(self.held, memo)
        return twin


@dataclass(frozen=True)
class _Unwritten:
    """A lazy tensor's values as its files have them. Calling it gives them as an array."""

    read: Read
    view: tuple[Any, ...]

    @classmethod
    def of(cls, x: "LazyTensor") -> "_Unwritten":
        return cls(x.lazy_storage.read, _view(x))

    def tensor(self) -> Any:
        return self.read().as_strided(*self.view)

    def __call__(self) -> Any:
        return self.tensor().numpy()


class LazyTensor(torch.Tensor):  # type: ignore[misc]
    """A tensor on the CPU with no memory. It has the type, shape and strides of `like`."""

    __torch_function__ = torch._C._disabled_torch_function_impl

    def __new__(cls, storage: _Storage, like: Any) -> Any:
        return torch.Tensor._make_wrapper_subclass(
            cls, like.shape, like.stride(), like.storage_offset(), dtype=like.dtype, device="cpu"
        )

    def __init__(self, storage: _Storage, like: Any) -> None:
        self.lazy_storage = storage

    @classmethod
    def of(cls, array: LazyArray) -> "LazyTensor":
        like = torch.empty(array.shape, dtype=getattr(torch, array.dtype.name), device="meta")
        return cls(_Storage(lambda: torch.from_numpy(array.read())), like)

    def lazy_array(self) -> LazyArray | None:
        """The tensor's values, which later writes leave alone. None if it has been written to."""
        if self.lazy_storage.held is not None or self.dtype != torch.float32:
            return None
        return LazyArray(tuple(self.shape), np.dtype(np.float32), _Unwritten.of(self))

    @property
    def data(self) -> Any:
        return torch.Tensor.data.__get__(self)

    @data.setter
    def data(self, value: Any) -> None:
        if not isinstance(value, LazyTensor):
            held = value.detach()
            value = LazyTensor(_Storage(held.clone), held)
            value.lazy_storage.held = held
        torch.Tensor.data.__set__(self, value)
        self.lazy_storage = value.lazy_storage

    def numpy(self, *, force: bool = False) -> Any:
        """Read-only while the values are in their file, since a write to it would be lost."""
        array = plain(self).numpy(force=force)
        if _is_unwritten(self):
            array.flags.writeable = False
        return array

    def __deepcopy__(self, memo: dict[int, Any]) -> Any:
        twin = memo[id(self)] = LazyTensor(self.lazy_storage, self)
        twin.__dict__ = copy.deepcopy(self.__dict__, memo)
        return twin.requires_grad_(self.requires_grad)

    def tolist(self) -> Any:
        return plain(self).tolist()

    def __repr__(self) -> str:
        return f"LazyTensor(shape={tuple(self.shape)}, dtype={self.dtype})"

    @classmethod
    def __torch_dispatch__(
        cls, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        # Inference mode passes on operations such as `contiguous`, which may or may not be views.
        is_whole = function.is_view or torch.is_inference_mode_enabled()
        if is_whole and (made := function.decompose(*args, **kwargs)) is not NotImplemented:
            return made
        run = partial(_run, function, args, kwargs)
        if torch.Tag.inplace_view in function.tags:
            if function.overloadpacket.__name__ in _NEW_STORAGE:
                raise Refused(f"A large model's tensors have no {function}. Assign to their .data.")
            return return_and_correct_aliasing(function, args, kwargs, args[0])
        if function.is_view:
            with torch.inference_mode(args[0].is_inference()):  # as for a view of any tensor
                like = run(_on_meta)
                if not _are_laid_over(tree_leaves(like), args[0]):
                    args[0].lazy_storage.hold()  # It gets a plain view, which may be written to.
                    return run(plain)
                views = tree_map_only(torch.Tensor, partial(cls, args[0].lazy_storage), like)
            return return_and_correct_aliasing(function, args, kwargs, views)
        tensors = list(filter(torch.is_tensor, tree_leaves((args, kwargs))))
        stays_here = str(kwargs.get("device") or "cpu") == "cpu"
        copies = function.overloadpacket.__name__ in _COPIES
        if copies and stays_here and all(map(_is_unwritten, tensors)):
            on_meta = {name: x for name, x in kwargs.items() if name != "device"}
            like = _run(function, args, on_meta, _on_meta)
            sources = {id(x): _Unwritten.of(x) for x in tensors}
            return cls(_Storage(partial(run, lambda x: sources[id(x)].tensor())), like)
        for x in _written(function, args, kwargs):
            x.lazy_storage.hold()
        result = run(plain)
        if isinstance(out := kwargs.get("out"), cls) and out.shape != result.shape:
            raise Refused(f"A large model's tensors can't be resized, as by `out` of {function}.")
        return result


def keep_only_parameters_lazy(module: Any) -> None:
    """Reads the buffers, which become constants. `state_dict()` will read all, for saving."""
    read = {id(buffer): plain(buffer) for buffer in module.buffers()}
    for part in module.modules():
        part._buffers.update({name: read.get(id(x)) for name, x in part._buffers.items()})
        part.register_state_dict_post_hook(_read_state)


def _read_state(module: Any, state: dict[str, Any], prefix: str, metadata: Any) -> None:
    """A layer's tensors share its memory, as ever. With `keep_vars`, they stay lazy."""
    for name in module._parameters:
        x = state.get(prefix + name)
        if isinstance(x, LazyTensor) and not isinstance(x, torch.nn.Parameter):
            x.lazy_storage.hold()
            state[prefix + name] = plain(x)


def address(x: Any) -> tuple[int, int]:
    """Where a tensor begins: in memory, whose number is 0, or else in a lazy tensor's storage."""
    if _is_unwritten(x):
        return id(x.lazy_storage), x.storage_offset() * x.element_size()
    return 0, plain(x).data_ptr()


def plain(x: Any) -> Any:
    """An ordinary tensor with the values of `x`, which may be lazy."""
    if not isinstance(x, LazyTensor):
        return x
    return x.lazy_storage.values().as_strided(*_view(x))


def _view(x: Any) -> tuple[Any, ...]:
    return x.shape, x.stride(), x.storage_offset()


def _is_unwritten(x: Any) -> bool:
    return isinstance(x, LazyTensor) and x.lazy_storage.held is None


def _are_laid_over(views: list[Any], x: Any) -> bool:
    """Whether a shape, strides and an offset say all about each of these views of `x`."""
    return all(each.dtype == x.dtype and not (each.is_neg() or each.is_conj()) for each in views)


def _on_meta(x: LazyTensor) -> Any:
    return torch.empty(0, dtype=x.dtype, device="meta").as_strided(*_view(x))


def _run(function: Any, args: Any, kwargs: Any, convert: Callable[[Any], Any]) -> Any:
    args, kwargs = tree_map_only(LazyTensor, convert, (args, kwargs))
    return function(*args, **kwargs)


def _written(function: Any, args: Any, kwargs: Any) -> list[LazyTensor]:
    """The lazy arguments that an operation changes in place."""
    schema = function._schema.arguments
    given = dict(zip((each.name for each in schema), args, strict=False)) | kwargs
    changed = [given.get(x.name) for x in schema if x.alias_info and x.alias_info.is_write]
    return [x for x in tree_leaves(changed) if isinstance(x, LazyTensor)]
