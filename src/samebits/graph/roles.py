"""What each layer and parameter is for. Weight decay, Muon, LoRA and int8 all go by these.

`rules` are those of a `Graph`: 1 for runs of release 0.5.0 or earlier.
"""

from collections.abc import Sequence

from samebits.graph.nodes import Node, Type

LINEAR = ("linear", "row_linear")
PRODUCTS = (*LINEAR, "matmul")


def routers(nodes: Sequence[Node], rules: int) -> frozenset[int]:
    """Each linear layer from whose result experts are chosen, with no product in between.

    A layer that also feeds such a product is no router. It only scales the scores, as in a cosine.
    """
    layers = set()
    for chosen in {node.inputs[2] for node in nodes if node.op == "expert_linear"}:
        choosing = {chosen}
        feed_a_product: set[int] = set()
        for index in range(chosen, -1, -1):
            node = nodes[index]
            is_hidden = index in feed_a_product and rules > 1
            if is_hidden or (index in choosing and node.op in PRODUCTS):
                feed_a_product.update(node.inputs)
                if node.op in LINEAR and not is_hidden:
                    layers.add(index)
            elif index in choosing and node.op != "expert_linear":
                choosing.update(node.inputs)
    return frozenset(layers)


def output_layers(nodes: Sequence[Node], types: Sequence[Type], rules: int) -> frozenset[int]:
    """Each linear layer on whose result no other layer depends.

    Experts are layers too, and so is a product with weights, such as `x @ embed.weight.T`.
    """
    weights: set[int] = set()  # parameters, and what is computed from them without the batch
    for index, (node, kind) in enumerate(zip(nodes, types, strict=True)):
        if kind.parameter or not (kind.batch or weights.isdisjoint(node.inputs)):
            weights.add(index)
    layers = set()
    feed_a_layer: set[int] = set()
    for index, node in reversed(list(enumerate(nodes))):
        if node.op in LINEAR and index not in feed_a_layer:
            layers.add(index)
        has_weights = node.op in ("matmul", "expert_linear") and not weights.isdisjoint(node.inputs)
        if node.op in LINEAR or index in feed_a_layer or (has_weights and rules > 1):
            feed_a_layer.update(node.inputs)
    return frozenset(layers)


def by_class(nodes: Sequence[Node], types: Sequence[Type]) -> frozenset[str]:
    """The parameters with a row for each token or class, whose gradient jumps when that one comes.

    They are the embeddings' tables, and those of the last product before a cross-entropy or later.
    """
    found = {node.inputs[1] for node in nodes if node.op == "embedding"}
    found |= {node.inputs[0] for node in nodes if node.op == "cross_entropy"}
    for index, node in reversed(list(enumerate(nodes))):
        if index in found:
            found.update(i for i in node.inputs if not (node.op in PRODUCTS and types[i].batch))
    return frozenset(filter(None, (types[index].parameter for index in found)))


def stacked_vectors(nodes: Sequence[Node], types: Sequence[Type]) -> frozenset[str]:
    """The biases and norms' gains that have several axes, as with a row for each expert or head.

    They are named as such, and are no product's weights.
    """
    in_products: set[int] = set()
    for index, node in reversed(list(enumerate(nodes))):
        if index in in_products or node.op in (*PRODUCTS, "expert_linear", "causal_conv"):
            in_products.update(i for i in node.inputs if not types[i].batch)
    matrices = {types[index].parameter for index in in_products}
    names = {kind.parameter for kind in types if kind.parameter and len(kind.shape) > 1}
    tables = {types[node.inputs[1]].parameter for node in nodes if node.op == "embedding"}
    biases = {name for name in names if name.endswith("bias")}
    gains = set(filter(_is_named_as_a_norm, names - tables))
    return frozenset((biases | gains) - matrices)


def _is_named_as_a_norm(name: str) -> bool:
    return "norm" in name.removesuffix(".weight").split(".")[-1].lower()
