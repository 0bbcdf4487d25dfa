# Attention sinks

**The problem.** gpt-oss adds one logit to each head's softmax. Its attention stayed as separate operations, so it couldn't generate or keep documents apart.

**What didn't work.** I first hoped to scale the kernel's result by `sigmoid(logsumexp - sink)`, with no C. But the kernel gives no such sum, and its backward pass computes its own again.
A sink as one more position fails under a sliding window.

**The choice.** The kernel takes one more score for each query, and adds its exponential last. The node gets a sink for each query, and not for each head. That costs one float a query and head.
But the sum of its gradient is then an ordinary broadcast's, and TP, integer sums and decoding needed nothing new. I didn't time the kernel. Without sinks it gains only a few branches for each block of queries.

**Imports.** Only models with experts take it, since no release could import those. A dense model with sinks keeps its separate operations, and so its bits.
Granite's form, with an explicit `logsumexp`, isn't recognized.
