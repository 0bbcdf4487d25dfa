"""What a node of an exported graph says of its operation, its arguments and its result."""

from typing import Any

# Arguments that only choose the result's shape, or where and how it is computed.
_IMPLIED = (
    "keepdim size repeats output_size num_classes end layout device pin_memory memory_format "
    "cudnn_enable cudnn_enabled half_to_float momentum count_include_pad sparse sparse_grad "
    "stable sorted"
)


def operation_name(node: Any) -> str:
    schema = getattr(node.target, "_schema", None)
    return str(schema.name.rpartition("::")[2] if schema else getattr(node.target, "__name__", ""))


def is_assertion(node: Any) -> bool:
    return node.op == "call_function" and operation_name(node).startswith(
        ("_assert", "sym_constrain")
    )


def by_name(node: Any) -> dict[str, Any]:
    declared = node.target._schema.arguments
    given = {each.name: value for each, value in zip(declared, node.args, strict=False)}
    given |= node.kwargs
    return {each.name: given.get(each.name, each.default_value) for each in declared}


def given_arguments(node: Any, args: dict[str, Any]) -> frozenset[str]:
    """The arguments that can change the result: all that don't have their default."""
    defaults = {each.name: each.default_value for each in node.target._schema.arguments}
    changed = frozenset(name for name, value in args.items() if value != defaults[name])
    return changed.difference(_IMPLIED.split())


def is_narrow_integer(result: Any) -> bool:
    return str(getattr(result, "dtype", "")) in ("torch.uint8", "torch.int8", "torch.int16")


def shares_memory(a: Any, b: Any) -> bool:
    tensors = all(str(getattr(x, "layout", "")) == "torch.strided" for x in (a, b))
    return tensors and a.untyped_storage()._cdata == b.untyped_storage()._cdata
