# Balancing follows the traced loss

**Decision:** a router marks its place on the tape, and its balancing is filled in after `forward` has returned. The counted tokens and the divisor come from the loss's own nodes.

Five bugs had one cause. Balancing was recorded while the model ran, when the loss was not yet known, so it guessed from the names of fields, or counted every token.

**The tokens.** `nn/counted_tokens.py` goes back from the loss, with a bool tensor for the elements that the loss can depend on. A `where` or a factor narrows it if the data alone decides them.
Slices, reshapes and sums move it as they move a gradient. It stops at the first layer that has as many tokens as the router, since past attention every earlier token would count.
A router takes only the masks of layers that read the same tokens, so an encoder doesn't get its decoder's.

A loss that reads one token of a row is a classifier, and balancing on that token alone would mean nothing. There the tokens that attention sees count, or those up to an index.
That is a choice, and the guide states it. Refusing such a loss would have stopped stored runs' scripts before they could find their graphs.

**The divisor.** The step divides by a total that no rank knows during its pass. But that total is a sum over rows, so each row's tokens share the row's own part of it.

**What stays.** The masks come from the data, so they are computed again ahead of the first router, and pipeline stages are cut as before.
For a built-in model the copied tape has the nodes that it had, in their order, and so its stored runs are still recognized as built in.
