"""Generates text. A prompt's completion depends on neither the layout nor the other prompts."""

from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from numbers import Integral
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from samebits.calls.caches import Cache
from samebits.calls.group import Sharing
from samebits.config import PrecisionName, convert
from samebits.data.chunks import fingerprint_of
from samebits.data.text.messages import Messages
from samebits.data.text.tokenizer import Tokenizer
from samebits.data.text.tokenizer_hashes import lost_tokenizer
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.inference import splitting
from samebits.inference.choices import chosen_output, require_no_temperature, with_output
from samebits.inference.detokenizer import Detokenizer
from samebits.inference.hidden_keys import HiddenKeys
from samebits.inference.lengths import decoded_limit
from samebits.inference.prompts import Prompt, encode, has_text, listed, require_known
from samebits.inference.quantized import require_room_to_quantize
from samebits.inference.ranks import RankState, arrange
from samebits.inference.runner import Runner, StrPath, runner_for
from samebits.inference.sampling import Sampling, choose, penalized
from samebits.models.trained.lineage import lacking_generation
from samebits.runtime.decoding import SLOTS, cache_bytes, vocabulary
from samebits.runtime.log_probs import log_probs, softmax_leaves
from samebits.system import shared

DEFAULT_TOKENS = 100
_WORTH_A_REPLICA = 16  # prompts; with fewer, reading the weights once more costs too much

_NewTokens = list[tuple[int, int, str]]  # prompts' numbers, each with its new token and text


class Completion(msgspec.Struct, frozen=True):
    """What follows a prompt. `stopped` says that a stop ended it, whose last token is left out.

    `text` is None without a tokenizer. `sampled` is `tokens` with that last token. Each of them has
    one of the `log_probs`, and a row of `logits` if those were asked for. Both are the model's own,
    before any temperature, top-k or top-p.
    """

    prompt: tuple[int, ...]
    tokens: tuple[int, ...]
    text: str | None
    stopped: bool
    logits: NDArray[np.float32] | None = None
    sampled: tuple[int, ...] = ()
    log_probs: tuple[float, ...] = ()


class _Task(NamedTuple):
    number: int
    prompt: tuple[int, ...]
    stream: str
    max_tokens: int


class _Request(NamedTuple):
    graph: Graph
    sampling: Sampling
    tokenizer: Tokenizer | None
    stop_tokens: frozenset[int]
    stop_strings: tuple[str, ...]
    keep_logits: bool
    softmax_leaves: int
    tasks: Sequence[Sequence[_Task]]  # for each replica


def generate(
    source: StrPath | Runner,
    prompts: str | Messages | Sequence[Prompt],
    *,
    max_tokens: int | None = None,
    temperature: float = 0.0,
    top_k: int = 0,
    top_p: float = 1.0,
    repetition_penalty: float = 1.0,
    seed: int = 0,
    stop: str | Sequence[int | str] | None = None,
    output: int | None = None,
    step: int | None = None,
    tokenizer: StrPath | None = None,
    precision: PrecisionName | None = None,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
    scratch: StrPath | None = None,
    address: str | None = None,
    logits: bool = False,
    on_token: Callable[[int, int, str], None] | None = None,
    on_read: Callable[[int, int], None] | None = None,
) -> list[Completion]:
    """A completion for each prompt, from a run or from a Hugging Face name or folder.

    A prompt is text, a list of tokens, or a list of messages for the tokenizer's chat template.
    `max_tokens` is by default 100, or as many as the model has positions for. `stop` lists strings
    and tokens that end a completion; a list with no string takes the place of the tokenizer's end
    tokens. `on_token` gets a prompt's number, its new token and the text that this adds. `output`
    names the logits of a model that has several, by their number in the list that a refusal gives.
    With a `scratch` store, `tp` hosts that make this call split the model between them.
    """
    options = {"temperature": temperature, "top_k": top_k, "top_p": top_p, "seed": seed}
    sampling = convert(options | {"repetition_penalty": repetition_penalty}, Sampling)
    given = listed(prompts)
    _require_fit_to_split(scratch, address, ranks, tp, logits)
    counts = {"ranks": ranks, "tp": tp, "threads": threads, "scratch": scratch}
    runner = runner_for(
        source, step=step, tokenizer=tokenizer, precision=precision, on_read=on_read, **counts
    )
    trained = runner.trained
    if output is None:
        require_no_temperature(trained)
    trained = with_output(trained, chosen_output(trained, trained.graph, output))
    graph = trained.graph
    vocab = vocabulary(graph)
    stop_tokens, strings = _stops(stop, vocab)
    needs_text = strings or any(map(has_text, given))
    loaded = runner.tokenizer if needs_text else runner.known_tokenizer
    if stop is None or strings:
        stop_tokens |= frozenset(np.ravel(trained.given_tokens.get("eos_token_id", ())).tolist())
    if loaded and (stop is None or strings):
        lacking = lacking_generation(trained.sources, loaded)
        stop_tokens |= loaded.stops.union(lacking.get("eos_token_id", ()))
    elif stop is None and (place := lost_tokenizer(trained.sources, surely=True)):
        raise Refused(
            f"The run's tokenizer is no longer in {place}, so its end tokens are unknown. Restore "
            "it, name a copy with --tokenizer, or in Python list the tokens to end at as `stop`."
        )
    tasks = _tasks(encode(given, loaded), vocab, max_tokens, decoded_limit(trained))
    hidden = HiddenKeys(graph)
    hidden.require_none([task.prompt for task in tasks], "Prompt {}")

    hosts = tp if runner.scratch and tp else 1
    if runner.scratch:
        graph.check_degree(hosts)
        require_room_to_quantize(graph, 1 / hosts)
        layout = arrange(graph, 1, 1, threads, 1)
    else:
        layout = runner.arrange(graph, -(-len(tasks) // _WORTH_A_REPLICA))
    by_replica = [tasks[replica :: layout.replicas] for replica in range(layout.replicas)]
    cache = sum(cache_bytes(graph, size) for own in by_replica for size in _capacities(own))
    shared.require_memory(cache // hosts, "The cache for so many prompts and tokens")
    leaves = softmax_leaves(graph)
    request = _Request(graph, sampling, loaded, stop_tokens, strings, logits, leaves, by_replica)

    def on_message(new_tokens: _NewTokens) -> None:
        if on_token:
            for each in new_tokens:
                on_token(*each)

    work = partial(_work, request)
    if runner.scratch:
        listens_at = splitting.usable(address)
        results = runner.scratch.agree(graph, _facts(request) | {"tp": hosts})
        split = splitting.Split(
            results, graph, trained.weights, hosts, layout.threads, listens_at, splitting.PATIENCE
        )
        kind = tuple[list[_NewTokens], dict[int, Completion]]
        parts = [splitting.run_split(split, work, kind, on_message, runner.on_read)]
        trained.require_proven()
    else:
        parts = runner.run(graph, layout, work, on_message, decodes=True, exclusive=False)
    done = {number: completion for part in parts for number, completion in part.items()}
    completions = [done[task.number] for task in tasks]
    fed = [(*x.prompt, *x.sampled[:-1]) for x in completions]
    hidden.require_none(fed, "The completion of prompt {}")
    return completions


def _require_fit_to_split(
    scratch: StrPath | None, address: str | None, ranks: int | None, tp: int | None, logits: bool
) -> None:
    if scratch is None:
        if address is not None:
            raise Refused("--address is for hosts that meet in a --scratch store.")
    elif tp in (None, 1) or ranks is not None:
        raise Refused(
            "With --scratch, each host is one rank. Give their number, 2 or more, as --tp, and "
            "leave out --ranks."
        )
    elif logits:
        raise Refused("Hosts that split a model return `log_probs`, but not `logits`.")


def _facts(request: _Request) -> dict[str, object]:
    """What decides the completions, apart from the model."""
    tokenizer, vocab = request.tokenizer, vocabulary(request.graph)
    return {
        "tokenizer": tokenizer and tokenizer.decode(list(range(min(vocab, tokenizer.vocab)))),
        "prompts or max_tokens": request.tasks,
        "sampling": request.sampling,
        "stops": (sorted(request.stop_tokens), request.stop_strings),
    }


class _Sequence:
    """A completion that is being made. `tokens` begins with the prompt."""

    def __init__(self, request: _Request, task: _Task) -> None:
        self.task, self.tokens = task, list(task.prompt)
        self.stopped = False
        self._request = request
        self._log_probs: list[float] = []
        self._logits: list[NDArray[np.float32]] = []
        self._text = Detokenizer(request.tokenizer, task.prompt, request.stop_strings)

    @property
    def is_done(self) -> bool:
        return self.stopped or len(self._log_probs) == self.task.max_tokens

    def choose(self, logits: NDArray[np.float32]) -> int:
        if self._request.keep_logits:
            self._logits.append(logits.copy())
        sampling = self._request.sampling
        logits = penalized(logits, self.tokens, sampling.repetition_penalty)
        return choose(logits, sampling, self.task.stream, len(self._log_probs))

    def add(self, token: int, log_prob: float) -> str:
        """Returns the text that the token adds."""
        self.tokens.append(token)
        self._log_probs.append(log_prob)
        added = None if token in self._request.stop_tokens else self._text.add(token)
        self.stopped = added is None
        return added or ""

    def completion(self) -> Completion:
        sampled = tuple(self.tokens[len(self.task.prompt) :])
        return Completion(
            prompt=self.task.prompt,
            tokens=sampled[:-1] if self.stopped else sampled,
            text=self._text.whole() if self._request.tokenizer else None,
            stopped=self.stopped,
            logits=np.array(self._logits) if self._logits else None,
            sampled=sampled,
            log_probs=tuple(self._log_probs),
        )


def _work(request: _Request, rank: RankState) -> dict[int, Completion]:
    """Decodes this replica's prompts. One that waits takes a cache as soon as it is free."""
    waiting = deque(request.tasks[rank.replica])
    decoder = rank.decoders.get(request.graph)
    running: dict[Cache, _Sequence] = {}
    done: dict[int, Completion] = {}
    with decoder.join(_capacities(waiting)) as caller:
        while waiting or running:
            for cache in caller.caches:
                if waiting and cache not in running:
                    running[cache] = _Sequence(request, waiting.popleft())
            logits = decoder.next_logits(caller, [(c, each.tokens) for c, each in running.items()])
            sequences, new_tokens = list(running.items()), []
            tokens = [each.choose(logits[row]) for row, (_, each) in enumerate(sequences)]
            scores = log_probs(logits, tokens, request.softmax_leaves).tolist()
            for row, (cache, sequence) in enumerate(sequences):
                text = sequence.add(tokens[row], scores[row])
                if not sequence.stopped:
                    new_tokens.append((sequence.task.number, tokens[row], text))
                if sequence.is_done:
                    done[sequence.task.number] = running.pop(cache).completion()
                    decoder.finish(cache, sequence.tokens)
            rank.tell(new_tokens)
    return {} if rank.group.index and isinstance(rank.group, Sharing) else done


def _capacities(tasks: Iterable[_Task]) -> list[int]:
    """The positions in each of a replica's caches, which takes one task and then any that waits."""
    sizes = [len(task.prompt) + task.max_tokens - 1 for task in tasks]  # A last token isn't fed.
    longest_waiting = max(sizes[SLOTS:], default=0)
    return [max(size, longest_waiting) for size in sizes[:SLOTS]]


def _stops(
    stop: str | Sequence[int | str] | None, vocab: int
) -> tuple[frozenset[int], tuple[str, ...]]:
    """The tokens and the strings in `stop`."""
    if stop is None:
        return frozenset(), ()
    items = [stop] if isinstance(stop, str | Integral) else list(stop)
    for item in items:
        is_token = isinstance(item, Integral) and 0 <= int(item) < vocab
        if not (is_token or (isinstance(item, str) and item)):
            raise Refused(
                f"A stop is text that is not empty, or a token from 0 to {vocab - 1}, "
                f"not {item!r:.60}."
            )
    tokens = frozenset(int(item) for item in items if not isinstance(item, str))
    return tokens, tuple(item for item in items if isinstance(item, str))


def _tasks(
    prompts: Sequence[tuple[int, ...]], vocab: int, max_tokens: int | None, limit: int
) -> list[_Task]:
    if not prompts:
        raise Refused("There is no prompt to continue.")
    tasks: list[_Task] = []
    seen: Counter[tuple[int, ...]] = Counter()
    for number, prompt in enumerate(prompts):
        if not prompt:
            raise Refused(f"Prompt {number + 1} is empty. The model needs a token to start from.")
        require_known(prompt, vocab, f"Prompt {number + 1}")
        # Random numbers go by the prompt and not by its place. Its repeats get other ones.
        stream = fingerprint_of("sample", seen[prompt], *prompt)
        tasks.append(_Task(number, prompt, stream, _length(len(prompt), max_tokens, limit)))
        seen[prompt] += 1
    return tasks


def _length(prompt: int, max_tokens: int | None, limit: int) -> int:
    """The most new tokens for a prompt of this length."""
    if max_tokens is None:
        max_tokens = max(1, min(DEFAULT_TOKENS, limit - prompt + 1))
    if not isinstance(max_tokens, Integral):
        raise Refused(f"max_tokens must be a whole number, not {max_tokens!r}.")
    if max_tokens < 1:
        raise Refused(f"max_tokens must be at least 1, not {max_tokens}.")
    if prompt + max_tokens - 1 > limit:
        raise Refused(
            f"A prompt of {prompt} tokens and {max_tokens} new ones are over the model's limit of "
            f"{limit} positions. Shorten the prompt, or lower --max-tokens."
        )
    return max_tokens
