# Speed tricks as passes, and a precision as a value

**Problem.** Tests could turn a trick off only by patching private functions, and two tricks had no
place of their own: recomputation was three methods of the builder that operations had to call in
the right order, and the chunked loss was spread over the lowering and the cross-entropy. Precision
was a boolean, so a third one would have touched every reader.

**Passes.** `runtime.passes.Passes` has ten switches. Seven rewrite the finished list of calls.
Three (`chunk_loss`, `penalties`, `pool_operands`) act during lowering, as they need the graph or
change which collectives are made. Rewriting those from the calls was not tried.

On a 4-layer Llama and GPT-2 of width 256, in both precisions, alone and at TP 4 in both kinds of
group, with and without `layout.recompute`, all 24 programs kept their number of calls and their
bytes of memory. Llama's kernels also kept their order. GPT-2's order changed, probably because a
value is now recomputed after a layer's bias gradient, and not before it. Steps were not timed.
Lowering all 24 took 0.52 s of CPU before, and 0.47 and 0.51 s after.

Three shortcuts have no switch, as they are kinds of gradient in `runtime/site.py`: a slice's
gradient is added in place, `x @ weight` takes its tree in one product, and an embedding's gradient
is sparse. The plain interpreter checks those.

**Precision.** A `Precision` is four `Format`s: for linear layers, `@`, attention and the working
copies. A kernel takes the one format that concerns it. Each view of a buffer carries the format
that its call converts it to, so downcasting asks the views and not the precision, and a mixed
precision needs no code of its own. A test runs three such mixes.

The spec's encoder wrote Python's field names, so renaming `rounded` to `downcast` changed stored
bytes until it wrote msgspec's encoded names. The tests of stored specs caught that.

**Cost.** The source grew by about 200 lines, mostly the new files' imports and docstrings.
