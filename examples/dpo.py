"""Direct preference optimization: a chat model learns to prefer short answers.

Run it with a folder for the run, and one for the export: python examples/dpo.py runs/brief brief
"""

import sys

import numpy as np

import samebits
from samebits import nn

NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
PRECISION = "bf16"
LENGTH = 64
BETA = 0.1
IMITATION = 0.1  # Plain DPO has 0, and may make both answers less likely than some third one.
CAPITALS = {
    "France": "Paris", "Japan": "Tokyo", "Italy": "Rome", "Egypt": "Cairo",
    "Peru": "Lima", "Norway": "Oslo", "Kenya": "Nairobi", "Cuba": "Havana",
}  # fmt: skip


class DPO(nn.Module):
    def __init__(self, policy):
        self.policy = policy

    def log_likelihood(self, batch, side):
        tokens, mask = batch[side], batch[f"{side}_mask"]
        losses = nn.cross_entropy(self.policy.logits(tokens[:, :-1]), tokens[:, 1:], mask[:, 1:])
        return -losses.values.sum(-1)

    def forward(self, batch):
        chosen = self.log_likelihood(batch, "chosen")
        rejected = self.log_likelihood(batch, "rejected")
        margin = (chosen - batch["chosen_reference"]) - (rejected - batch["rejected_reference"])
        nn.metric("margin", margin)
        return (-nn.logsigmoid(BETA * margin) - IMITATION * chosen).mean()


def question(country):
    return [{"role": "user", "content": f"What is the capital of {country}?"}]


def columns(reference, side, answers):
    """Each chat's tokens, which of them are its answer, and that answer's log-likelihood."""
    tokenizer = reference.tokenizer
    tokens = np.zeros((len(answers), LENGTH), np.int32)
    mask = np.zeros(tokens.shape, bool)
    pairs = []
    for row, (country, answer) in enumerate(answers.items()):
        text = tokenizer.chat_template().render(question(country), prompt=True)
        prompt, said = tokenizer.encode([text, answer], [False, False])
        whole = [*prompt, *said, tokenizer.end]
        tokens[row, : len(whole)] = whole
        mask[row, len(prompt) : len(whole)] = True
        pairs.append((prompt, whole[len(prompt) :]))
    scores = np.array([each.log_likelihood for each in reference.score(pairs)], np.float32)
    return {side: tokens, f"{side}_mask": mask, f"{side}_reference": scores}


def make_job():
    brief = {country: f"It is {city}." for country, city in CAPITALS.items()}
    wordy = {country: f"The capital of {country} is {city}." for country, city in CAPITALS.items()}
    with samebits.load(NAME, precision=PRECISION) as reference:
        data = columns(reference, "chosen", brief) | columns(reference, "rejected", wordy)
    policy, weights = samebits.pretrained(NAME)
    train = samebits.Train(steps=6, batch=4, precision=PRECISION)
    return samebits.Job(DPO(policy), data, train, samebits.Optimizer(lr=5e-5), weights=weights)


def show(record):
    print(f"step {record.step}: loss {record.loss:.4f}, margin {record.metrics['train/margin']}")


if __name__ == "__main__":
    run, exported = sys.argv[1:]
    samebits.train(make_job(), run, on_step=show)
    samebits.export(run, exported)
    for model in NAME, exported:
        print(samebits.generate(model, question("Spain"), max_tokens=20)[0].text)
