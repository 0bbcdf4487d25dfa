"""Times scoring and chat on SmolLM2-135M in fp32: loaded, in one call, and in transformers.

    taskset -c 0 python journal/experiments/using_a_model.py SIDE

SIDE is loaded, call or transformers. It prints the first and the best of three times of each task,
in CPU seconds, which other work on the machine changes less than it does the clock.
"""

import os
import pydoc_data.topics
import sys

NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
TEXT = " ".join("".join(pydoc_data.topics.topics.values()).split())
CHAT = [{"role": "user", "content": "Tell me a long story."}]
SCORED = {
    "1 pair": [("The sky is", " blue")],
    "64 pairs": [(TEXT[i * 999 :][: 40 + 7 * i], " the answer") for i in range(64)],
    "1 long text": [("A", TEXT[:6000])],
}


def ours(loaded):
    import samebits

    model = samebits.load(NAME) if loaded else NAME
    return (
        lambda pairs: sum(each.log_likelihood for each in samebits.score(model, pairs)),
        lambda: samebits.generate(model, CHAT, max_tokens=16)[0].text,
    )


def theirs():
    import torch
    from transformers import AutoModelForCausalLM, AutoTokenizer

    model = AutoModelForCausalLM.from_pretrained(NAME, dtype=torch.float32)
    coder = AutoTokenizer.from_pretrained(NAME, padding_side="right")

    @torch.inference_mode()
    def score(pairs):
        pairs, total = sorted(pairs, key=lambda pair: len(pair[0])), 0.0
        for at in range(0, len(pairs), 8):
            part = pairs[at : at + 8]
            batch = coder([a + b for a, b in part], padding=True, return_tensors="pt")
            logits = model(**batch, use_cache=False).logits
            for row, (prompt, _) in enumerate(part):
                ids, end = batch.input_ids[row], int(batch.attention_mask[row].sum())
                head = coder(prompt).input_ids
                first = next((i for i, token in enumerate(head) if token != ids[i]), len(head))
                each = logits[row, first - 1 : end - 1].log_softmax(-1)
                total += each.gather(1, ids[first:end, None]).sum().item()
        return total

    @torch.inference_mode()
    def chat():
        batch = coder.apply_chat_template(CHAT, add_generation_prompt=True, return_tensors="pt")
        tokens = model.generate(**batch, max_new_tokens=16, do_sample=False)
        return coder.decode(tokens[0, batch.input_ids.shape[1] :])

    return score, chat


def timed(work, *arguments):
    began = sum(os.times()[:4])
    result = work(*arguments)
    return sum(os.times()[:4]) - began, result


if __name__ == "__main__":
    side = sys.argv[1]
    seconds, (score, chat) = (
        timed(theirs) if side == "transformers" else timed(ours, side == "loaded")
    )
    print(f"{side}: imports and loading {seconds:.2f} s")
    tasks = {name: (score, pairs) for name, pairs in SCORED.items()} | {"chat": (chat,)}
    for name, task in tasks.items():
        times, results = zip(*(timed(*task) for _ in range(3)), strict=True)
        print(f"  {name:12} first {times[0]:.2f} s, best {min(times):.2f} s: {results[0]!r:.40}")
