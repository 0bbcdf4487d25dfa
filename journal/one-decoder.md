# One decoder for all of a model's sequences

## The problem

A decoder was made for one number of slots and one capacity. So each new size of call made new programs and, in int8, a new quantized copy of the
weights. Threads took turns: eight of them took six times as long as one batch of eight. `score` ran the training graph, which an import has for one length only.

## Options

| Where keys and values live | For | Against |
|---|---|---|
| slots of one capacity, as before, remade to grow | little change | remakes every program; one long caller sizes all slots |
| an array for each sequence | simplest | a kernel call for each sequence and layer, which threads can split only by heads |
| pages and a page table | prefixes are shared with no copy | a new kernel, with its own plain definition |
| **a range of one pool for each sequence** | programs depend only on the count of new tokens; the kernel's offsets and spans can already name a range | growing the pool copies it |

Only the last was built.

No thread serves the batch. I first planned that whoever computes a pass also samples for all callers. But then Ctrl-C in one thread could leave another's
completion half updated. Now a pass only answers "the logits after these whole sequences", and a failed pass empties its caches, so the others compute theirs again.

`score` uses the decoder when it knows that the bits are the same. For a built-in model they are. For any other, it runs the part of the graph that decoding
leaves out, which makes targets and masks and reads no weight, on each padded item, and compares. Matching that part's nodes would have been a guess.

Its gains, and what it cost until attention was mended, are in [sampling-speed.md](sampling-speed.md).

## Log-probabilities

They are the model's own, at temperature 1 with no cut, since that is what training computes. They go through training's two kernels, with its leaves.
The leaves are those of the cross-entropy's input, not the output's: a model may gather its logits in between.

## DPO's example

With one-word answers as the chosen ones, plain DPO reached a margin of 25 in six steps, and answered "HAGUYAN". With a tenth of the chosen answer's
cross-entropy added and a lower rate, it recited its system prompt. With "It is Paris." as the chosen form and that term, it answers "It is Madrid". I did not try that form without the term.
