"""Generates text. A prompt's completion depends on neither the layout nor the other prompts."""

import operator
import os
from collections import Counter, deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from samebits import nn
from samebits.config import Precision, convert
from samebits.data.chunks import fingerprint_of
from samebits.data.tokenizer import Tokenizer
from samebits.errors import Refused
from samebits.inference import ranks as local
from samebits.inference.sampling import Sampling, choose
from samebits.transport import shared

MAX_POSITIONS = 1 << 20
_SLOTS = 32  # prompts that one replica decodes together
_WORTH_A_REPLICA = 16  # prompts; with fewer, reading the weights once more costs too much

Prompt = str | Sequence[int]
_News = list[tuple[int, int]]  # prompts' numbers, each with its new token


class Completion(msgspec.Struct, frozen=True):
    """What follows a prompt. `stopped` says that the model ended it, with a token left out here.

    `text` is None without a tokenizer. `logits` has a row for each token chosen, if asked for.
    """

    prompt: tuple[int, ...]
    tokens: tuple[int, ...]
    text: str | None
    stopped: bool
    logits: NDArray[np.float32] | None = None


class _Task(NamedTuple):
    number: int
    prompt: tuple[int, ...]
    stream: str


class _Progress(NamedTuple):
    task: _Task
    tokens: list[int]
    logits: list[NDArray[np.float32]]


class _Plan(NamedTuple):
    graph: nn.Graph
    sampling: Sampling
    max_tokens: int
    stops: frozenset[int]
    keep_logits: bool
    slots: int
    tasks: Sequence[Sequence[_Task]]  # for each replica


def generate(
    source: str | os.PathLike[str],
    prompts: str | Sequence[Prompt],
    *,
    max_tokens: int = 100,
    temperature: float = 0.0,
    top_k: int = 0,
    top_p: float = 1.0,
    seed: int = 0,
    stop: Sequence[int] | None = None,
    step: int | None = None,
    tokenizer: str | os.PathLike[str] | None = None,
    precision: Precision | None = None,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
    logits: bool = False,
    on_token: Callable[[int, int, str], None] | None = None,
) -> list[Completion]:
    """A completion for each prompt, from a run or from a Hugging Face name or folder.

    A prompt is text or a list of tokens. `stop` lists the tokens that end a completion, by default
    the tokenizer's. `on_token` gets a prompt's number, its new token and the text that this adds.
    """
    options = {"temperature": temperature, "top_k": top_k, "top_p": top_p, "seed": seed}
    sampling = convert(options, Sampling)
    prompts = [prompts] if isinstance(prompts, str) else list(prompts)
    trained = local.open_model(source, step)
    graph = trained.graph_for(trained.graph.fields, precision)
    needs_text = tokenizer is not None or any(isinstance(prompt, str) for prompt in prompts)
    coder = trained.load_tokenizer(tokenizer) if needs_text else trained.known_tokenizer()
    tasks = _tasks([_encode(prompt, coder) for prompt in prompts], trained.vocab)
    longest = max(len(task.prompt) for task in tasks)
    _check_length(graph, longest, max_tokens)

    shape = local.arrange(graph, ranks, tp, threads, -(-len(tasks) // _WORTH_A_REPLICA))
    shares = [tasks[replica :: shape.replicas] for replica in range(shape.replicas)]
    stops = frozenset(stop if stop is not None else coder.stops if coder else ())
    slots = min(_SLOTS, len(shares[0]))
    _check_memory(graph, shape.replicas * slots * (longest + max_tokens))
    plan = _Plan(graph, sampling, max_tokens, stops, logits, slots, shares)
    texts = [_Text(coder, task.prompt) for task in tasks]

    def on_message(news: _News) -> None:
        if on_token:
            for number, token in news:
                on_token(number, token, texts[number].add(token))

    parts = local.run(graph, trained.weights, shape, partial(_work, plan), on_message)
    done = {number: completion for part in parts for number, completion in part.items()}
    return [
        msgspec.structs.replace(done[number], text=text.whole(done[number].tokens))
        for number, text in enumerate(texts)
    ]


def _work(plan: _Plan, member: local.Member) -> dict[int, Completion]:
    """Decodes this replica's prompts. One that waits takes a slot as soon as it is free."""
    waiting = deque(plan.tasks[member.replica])
    capacity = max((len(task.prompt) for task in waiting), default=1) + plan.max_tokens - 1
    decoder = nn.Decoder(plan.graph, member.group, member.weights, plan.slots, capacity)
    going: dict[int, _Progress] = {}
    done: dict[int, Completion] = {}
    while waiting or going:
        inputs: list[Sequence[int]] = [()] * plan.slots
        for slot in range(plan.slots):
            if slot in going:
                inputs[slot] = going[slot].tokens[-1:]
            elif waiting:
                decoder.reset(slot)
                going[slot] = _Progress(waiting.popleft(), [], [])
                inputs[slot] = going[slot].task.prompt
        logits, news = decoder.extend(inputs), []
        for slot, (task, tokens, kept) in list(going.items()):
            token = choose(logits[slot], plan.sampling, task.stream, len(tokens))
            if plan.keep_logits:
                kept.append(logits[slot].copy())
            if not (stopped := token in plan.stops):
                tokens.append(token)
                news.append((task.number, token))
            if stopped or len(tokens) == plan.max_tokens:
                rows = np.array(kept) if kept else None
                done[task.number] = Completion(task.prompt, tuple(tokens), None, stopped, rows)
                del going[slot]
        member.tell(news)
    return done if member.group.index == 0 else {}


class _Text:
    """Decodes a completion. A token's text can depend on its neighbours, and on the prompt's."""

    _CONTEXT = 8

    def __init__(self, coder: Tokenizer | None, prompt: Sequence[int]) -> None:
        self._coder = coder
        self._prompt = prompt[-self._CONTEXT :]
        self._shown = list(self._prompt)
        self._held: list[int] = []

    def whole(self, tokens: Sequence[int]) -> str | None:
        return self._after(self._prompt, tokens) if self._coder else None

    def add(self, token: int) -> str:
        """The text that `token` adds: none while a character still lacks some of its bytes."""
        self._held.append(token)
        text = self._after(self._shown[-self._CONTEXT :], self._held)
        if text.endswith("\ufffd"):
            return ""
        self._shown, self._held = self._shown[-self._CONTEXT :] + self._held, []
        return text

    def _after(self, before: Sequence[int], tokens: Sequence[int]) -> str:
        if self._coder is None:
            return ""
        old, new = self._coder.decode(before), self._coder.decode([*before, *tokens])
        return new[len(old) :] if new.startswith(old) else self._coder.decode(tokens)


def _encode(prompt: Prompt, coder: Tokenizer | None) -> tuple[int, ...]:
    if isinstance(prompt, str) and coder:
        try:
            prompt.encode()
        except UnicodeEncodeError:
            raise Refused(f"The prompt {prompt[:40]!r} is not valid Unicode text.") from None
        tokens = (*coder.start, *coder.encode([prompt], [False])[0].tolist())
        # A model that saw only documents with an end token between them starts one after it.
        return tokens or (() if coder.end is None else (coder.end,))
    try:
        return tuple(map(operator.index, prompt))  # type: ignore[arg-type]
    except TypeError:
        raise Refused(f"A prompt is text or a list of tokens, not {prompt!r:.60}.") from None


def _tasks(prompts: Sequence[tuple[int, ...]], vocab: int) -> list[_Task]:
    if not prompts:
        raise Refused("There is no prompt to continue.")
    tasks: list[_Task] = []
    seen: Counter[tuple[int, ...]] = Counter()
    for number, prompt in enumerate(prompts):
        if not prompt:
            raise Refused(f"Prompt {number + 1} is empty. The model needs a token to start from.")
        if outside := [token for token in prompt if not 0 <= token < vocab]:
            raise Refused(
                f"Prompt {number + 1} has the token {outside[0]}, outside the model's vocabulary "
                f"of {vocab}. Check the tokenizer."
            )
        # Random numbers go by the prompt and not by its place. Its repeats get other ones.
        tasks.append(_Task(number, prompt, fingerprint_of("sample", seen[prompt], *prompt)))
        seen[prompt] += 1
    return tasks


def _check_length(graph: nn.Graph, prompt: int, max_tokens: int) -> None:
    limit = nn.position_limit(graph) or MAX_POSITIONS
    if max_tokens < 1:
        raise Refused(f"max_tokens must be at least 1, not {max_tokens}.")
    if prompt + max_tokens - 1 > limit:
        raise Refused(
            f"A prompt of {prompt} tokens and {max_tokens} new ones are over the model's limit of "
            f"{limit} positions. Shorten the prompt, or lower --max-tokens."
        )


def _check_memory(graph: nn.Graph, positions: int) -> None:
    keys = [graph.types[node.inputs[1]] for node in graph.nodes if node.op == "attention"]
    size = (
        2 * positions * sum(key.shape[-1] for key in keys) * (4 if graph.precision == "fp32" else 2)
    )
    shared.require_memory(size, "The cache for so many prompts and tokens")
