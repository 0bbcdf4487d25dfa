"""A model class for lm-evaluation-harness, which computes on a run's checkpoint.

`python -m samebits.harness` is the harness's own command, in which `--model samebits` names it.
"""

import json
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import lm_eval.models  # noqa: F401  The harness lists its own classes only while it knows no other.
from lm_eval.__main__ import cli_evaluate
from lm_eval.api.model import TemplateLM
from lm_eval.api.registry import register_model
from lm_eval.models.utils import normalize_gen_kwargs, postprocess_generated_text
from lm_eval.utils import get_rolling_token_windows, make_disjoint_window
from tqdm import tqdm

from samebits.config import PrecisionName
from samebits.data import hub
from samebits.data.messages import Messages
from samebits.data.tokenizer import PublishedTokenizer
from samebits.errors import Refused
from samebits.exporting.destination import published_folder
from samebits.inference.loaded import load
from samebits.inference.runner import StrPath
from samebits.models.hf.folder import CONFIG
from samebits.runtime.decoding import position_limit
from samebits.trained_model.model import Trained

_NEW_TOKENS = 256  # the harness's default
_SAMPLING = ("temperature", "top_k", "top_p")


@register_model("samebits")
class SamebitsLM(TemplateLM):  # type: ignore[misc]
    """A run, or a Hugging Face name or folder, with the options of `samebits.load`.

    A longer text than `max_length` tokens loses its start. `seed` is for tasks that sample. The
    harness passes the last three arguments to every model, and here they change nothing.
    """

    def __init__(
        self,
        pretrained: StrPath,
        step: int | None = None,
        tokenizer: StrPath | None = None,
        precision: PrecisionName | None = None,
        threads: int | None = None,
        max_length: int | None = None,
        seed: int = 0,
        batch_size: object = None,
        max_batch_size: object = None,
        device: object = None,
    ) -> None:
        super().__init__()
        if max_length is not None and not (isinstance(max_length, int) and max_length > 0):
            raise Refused(f"max_length must be a whole number above 0, not {max_length!r}.")
        self.loaded = load(
            pretrained, step=step, tokenizer=tokenizer, precision=precision, threads=threads
        )
        self.max_length = max_length or _context_length(self.loaded.trained)
        self._tokenizer = self.loaded.tokenizer
        self._name = str(tokenizer or pretrained)
        self._seed = seed

    @property
    def eot_token_id(self) -> int:
        """What training puts between documents: the end token, or else a line feed."""
        end = self._tokenizer.end
        return self.tok_encode("\n", add_special_tokens=False)[-1] if end is None else end

    @property
    def prefix_token_id(self) -> int:
        """What goes before a text that has no context."""
        tokenizer, start = self._tokenizer, None
        if isinstance(tokenizer, PublishedTokenizer):
            start = tokenizer.id_of(tokenizer.keys.get("bos_token"))
        return self.eot_token_id if start is None else start

    @property
    def tokenizer_name(self) -> str:
        return self._name.replace("/", "__")

    def tok_encode(self, string: str, add_special_tokens: bool | None = None) -> list[int]:
        (body,) = self._tokenizer.encode([string], [False])
        start = () if add_special_tokens is False else self._tokenizer.opening(body)
        return [*start, *body.tolist()]

    def chat_template(self, chat_template: bool | str = False) -> str | None:
        if chat_template not in (None, False, True, "default"):
            raise Refused(f"Only the default chat template can be applied, not {chat_template!r}.")
        return self._tokenizer.chat_template().templates["default"] if chat_template else None

    def apply_chat_template(
        self, chat_history: Messages, add_generation_prompt: bool = True
    ) -> str:
        """Without the generation prompt, the text ends with the last message's, which goes on."""
        text = self._tokenizer.chat_template().render(chat_history, prompt=add_generation_prompt)
        if add_generation_prompt:
            return text
        begun = str(chat_history[-1]["content"]).lstrip()
        if not begun or (at := text.rfind(begun.rstrip())) < 0:
            raise Refused(f"The chat template drops the start of the answer, {begun!r:.60}.")
        return text[:at] + (begun if text.startswith(begun, at) else begun.rstrip())

    def get_model_info(self) -> dict[str, object]:
        """What the harness writes beside its results."""
        trained = self.loaded.trained
        return {
            "step": trained.step,
            "digest": trained.digest,
            "precision": trained.train.precision,
        }

    def _loglikelihood_tokens(
        self, requests: Sequence[tuple[object, list[int], list[int]]], disable_tqdm: bool = False
    ) -> list[tuple[float, bool]]:
        pairs = []
        for _, context, answer in requests:
            room = self.max_length + 1 - len(answer)
            pairs.append((self._end_of(context, room, len(answer)), answer))
        with tqdm(total=len(pairs), desc="Scoring", disable=disable_tqdm) as bar:
            scores = self.loaded.score(
                pairs, greedy=True, on_progress=lambda done, _: bar.update(done - bar.n)
            )
        return [(each.log_likelihood, bool(each.greedy)) for each in scores]

    def loglikelihood_rolling(
        self, requests: Sequence[Any], disable_tqdm: bool = False
    ) -> list[float]:
        windows, owners = [], []
        for number, request in enumerate(requests):
            tokens = self.tok_encode(request.args[0])
            for each in get_rolling_token_windows(tokens, self.prefix_token_id, self.max_length, 1):
                context, scored = make_disjoint_window(each)
                windows.append((None, context, scored))
                owners.append(number)
        totals = [0.0] * len(requests)
        scores = self._loglikelihood_tokens(windows, disable_tqdm)
        for number, (log_likelihood, _) in zip(owners, scores, strict=True):
            totals[number] += log_likelihood
        return totals

    def generate_until(self, requests: Sequence[Any], disable_tqdm: bool = False) -> list[str]:
        by_options = defaultdict(list)
        for number, request in enumerate(requests):
            by_options[json.dumps(request.args[1], sort_keys=True)].append(number)
        texts: dict[int, str] = {}
        with tqdm(desc="Generating", unit=" tokens", disable=disable_tqdm) as bar:
            for options, numbers in by_options.items():
                contexts = [requests[number].args[0] for number in numbers]
                answers = self._generate(contexts, json.loads(options), bar)
                texts.update(zip(numbers, answers, strict=True))
        return [texts[number] for number in range(len(requests))]

    def _generate(self, contexts: list[str], given: dict[str, Any], bar: Any) -> list[str]:
        options = normalize_gen_kwargs(given, _NEW_TOKENS)
        if unknown := options.keys() - {*_SAMPLING, "until", "max_gen_toks", "do_sample"}:
            raise Refused(
                f"The task generates with {min(unknown)}, which samebits doesn't have. It has "
                f"{', '.join(_SAMPLING)}. Remove the others from the task's generation_kwargs."
            )
        if options["do_sample"] and not options.get("temperature"):
            raise Refused(
                "The task sets do_sample, but no temperature above 0, so all its samples would be "
                "the same. Give a temperature in its generation_kwargs, or set do_sample to false."
            )
        count, stops = options["max_gen_toks"], [text for text in options["until"] if text]
        room = self.max_length - count
        completions = self.loaded.generate(
            [self._end_of(self.tok_encode(text), room, count) for text in contexts],
            max_tokens=count,
            stop=stops or None,
            seed=self._seed,
            on_token=lambda *_: bar.update(),
            **{name: options[name] for name in _SAMPLING if name in options},
        )
        return [postprocess_generated_text(self._text(x.sampled), stops, None) for x in completions]

    def _text(self, tokens: Sequence[int]) -> str:
        """Decodes an answer as the harness has transformers do: alone, with no special tokens."""
        if isinstance(self._tokenizer, PublishedTokenizer):
            return str(self._tokenizer.backend.decode(tokens, skip_special_tokens=True))
        return self._tokenizer.decode(tokens)

    def _end_of(self, context: list[int], room: int, answer: int) -> list[int]:
        if room < 1:
            raise Refused(
                f"An answer of {answer:,} tokens leaves no room for its question in a max_length "
                f"of {self.max_length:,}. Raise max_length, or lower the task's max_gen_toks."
            )
        return context[-room:] or [self.prefix_token_id]


def _context_length(trained: Trained) -> int:
    """The longest rows that the model has trained on, here or before it was published."""
    if not trained.table:
        return trained.seq
    if limit := position_limit(trained.graph):
        return limit
    folder = published_folder(trained.sources.get("model", {}))
    published = hub.read_json(folder / CONFIG).get("max_position_embeddings") if folder else None
    return max(published or trained.seq, 0 if trained.step is None else trained.seq)


if __name__ == "__main__":
    cli_evaluate()
