# Adapters, changed losses, and where an export came from

**LoRA is a pass over the graph.** Wrapping layers, as the guide did by hand, can't reach a model from PyTorch, which has no layers of ours, and it turns a Llama into a user's own model, which
loses the export and evaluation at other lengths. A hook in each linear layer would have changed the user's model in place. Neither was built. The pass serves all three kinds of model and needs no new operation.

The factor on a layer's split side is split like it, so the TP degrees and the grain stay the model's own. A fused layer is several weights in the graph, and so gets several adapters. PEFT takes them as one of a higher rank with a
block-diagonal B, and computes the same logits.

A step takes [13 to 24% less time](benchmarks-of-0.2.0.md#an-imported-model-and-lora) than full training on a Llama of width 512. The bound from products alone is a third, since only the weights' gradients go. The program grows
from 447 calls to 814, because each adapter has its own small products and sums. Fusing those was not tried. Checkpoints still hold the frozen weights: 525 MiB for SmolLM2-135M, whose adapter is 3.6 MiB.

**An export trusts the graph, and not the class.** A subclass may cap its logits or reorder its blocks, and would then load in transformers and compute something else. So the run records only a candidate config.
The export traces that config, numbers equal computations alike in both graphs, and needs the run's output to be the plain model's logits.

**An export is tied to its run by computing it again.** A step's digest covers the moments too, so it can't be recomputed from exported weights. A hash of the weights in the log would cost every save a second hash, and wouldn't cover a merge, a mean
or bfloat16. The price is that the checkpoint must still be kept. The run's location is in a file of its own, so that the weights' bytes stay equal between runs.
