"""Rewrites a chat template so that it renders only the end of its text.

Jinja drops whatever a loop's body assigns at the end of each iteration, and the sandbox lets
nothing change a list or a dict. So one iteration can affect the rest only through a namespace, a
`break`, or a value that changes as it is read. A loop with none of those can leave out its first
iterations, and all that follows them stays as it was.
"""

from collections.abc import Iterator, Sequence
from typing import Any

from samebits.data import hub

GAP = "\ufdd4"  # stands for the iterations that were left out. It is not a character.
KEPT = 2  # iterations at the end of a loop
LAZY_FILTERS = frozenset(
    {"batch", "items", "map", "reverse", "slice", "unique"}
    | {"reject", "rejectattr", "select", "selectattr"}
)
_CONSUMING_FILTERS = LAZY_FILTERS | {"first", "join", "list"}


def with_short_loops(environment: Any, source: str) -> Any:
    """A template whose text, from its last `GAP` on, is the end of that of `source`."""
    nodes, tree = hub.extra("jinja2.nodes"), environment.parse(source)

    def call(name: str, argument: Any) -> Any:
        return nodes.Filter(argument, name, [], [], None, None)

    environment.filters.update(samebits_last=_LastItems, samebits_skips=_skips)
    for loop in [] if _shares_state(tree, nodes) else _independent_loops(tree.body, nodes):
        skip = [nodes.Output([nodes.TemplateData(GAP)]), nodes.Continue()]
        test = call("samebits_skips", nodes.Name("loop", "load"))
        loop.body.insert(0, nodes.If(test, skip, [], []))
        loop.iter = call("samebits_last", loop.iter)
    return environment.from_string(tree.set_lineno(1).set_environment(environment))


class _LastItems:
    """A sequence as long as `items`, which yields only the `KEPT` last and the one before them."""

    def __init__(self, items: Any) -> None:
        self._items = items if type(items) is list else list(items)

    def __len__(self) -> int:
        return len(self._items)

    def __iter__(self) -> Iterator[Any]:
        return iter(self._items[-KEPT - 1 :])


def _skips(loop: Any) -> bool:
    """Whether this item is only a `previtem`. The loop then counts on from its real place."""
    if loop.index0 or loop.length <= KEPT:
        return False
    loop.index0 = loop.length - KEPT - 1
    return True


def _independent_loops(statements: Sequence[Any], nodes: Any) -> Iterator[Any]:
    """The loops that write straight to the text, and whose iterations do nothing else."""
    for each in statements:
        if isinstance(each, nodes.If):
            yield from _independent_loops([*each.body, *each.elif_, *each.else_], nodes)
        elif isinstance(each, nodes.For):
            is_plain = not (each.recursive or each.test or each.else_)
            if is_plain and not each.find((nodes.NSRef, nodes.Break)):
                yield each


def _shares_state(parent: Any, nodes: Any) -> bool:
    """Whether a variable may hold something whose use changes what is written later."""
    if isinstance(parent, nodes.Macro | nodes.CallBlock | nodes.Block) and parent.find(nodes.NSRef):
        return True
    for child in parent.iter_child_nodes():
        if _has_state(child, nodes) and not _uses_up(parent, child, nodes):
            return True
        if _shares_state(child, nodes):
            return True
    if isinstance(parent, nodes.Filter) and parent.name == "map":  # It may make iterators too.
        name = parent.args[0] if parent.args else parent.dyn_args
        return name is not None and (type(name) is not nodes.Const or name.value in LAZY_FILTERS)
    return False


def _has_state(node: Any, nodes: Any) -> bool:
    if isinstance(node, nodes.Name):
        return node.name in ("loop", "cycler", "joiner")
    return isinstance(node, nodes.Filter) and node.name in LAZY_FILTERS


def _uses_up(parent: Any, child: Any, nodes: Any) -> bool:
    """Whether `parent` reads `child`, which has state, and keeps nothing that could change it."""
    if isinstance(child, nodes.Name):
        is_attribute = child.name == "loop" and isinstance(parent, nodes.Getattr)
        return is_attribute and parent.attr != "changed"
    if isinstance(parent, nodes.For):
        return child is parent.iter
    is_input = isinstance(parent, nodes.Filter) and child is parent.node
    return is_input and parent.name in _CONSUMING_FILTERS
