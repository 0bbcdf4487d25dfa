"""A model class for lm-evaluation-harness, which computes on a run's checkpoint.

`python -m samebits.harness` is the harness's own command, in which `--model samebits` names it.
"""

import json
import warnings
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import lm_eval.models  # noqa: F401  The harness lists its own classes only while it knows no other.
import msgspec
from blake3 import blake3
from lm_eval.api.model import TemplateLM
from lm_eval.api.registry import register_model
from lm_eval.models.utils import normalize_gen_kwargs, postprocess_generated_text
from lm_eval.utils import get_rolling_token_windows, make_disjoint_window
from tqdm import tqdm

import samebits
from samebits.config import PrecisionName
from samebits.data.text.messages import Messages
from samebits.data.text.tokenizer import PublishedTokenizer
from samebits.errors import Refused
from samebits.inference.lengths import context_length
from samebits.inference.loaded import load
from samebits.inference.prompts import template_of
from samebits.inference.runner import StrPath
from samebits.interop.hf.load import PublishedWeights
from samebits.models.trained.lineage import lacking_generation

_NEW_TOKENS = 256  # the harness's default
_TOP_K = 50  # transformers' default
_AT_ONCE = 128  # requests, after which the harness's cache gets their answers
_SAMPLING = ("temperature", "top_k", "top_p", "repetition_penalty")
_PRECISIONS: dict[object, PrecisionName] = {"float32": "fp32", "bfloat16": "bf16"}
# Options that samebits lacks and that change a greedy answer, with the values that don't.
_LACKING = {
    **dict.fromkeys(("num_beams", "guidance_scale", "encoder_repetition_penalty"), 1),
    **dict.fromkeys(("min_length", "min_new_tokens", "no_repeat_ngram_size", "penalty_alpha"), 0),
    **dict.fromkeys(("bad_words_ids", "suppress_tokens", "begin_suppress_tokens", "sequence_bias")),
    **dict.fromkeys(("forced_bos_token_id", "forced_eos_token_id", "stop_strings", "max_time")),
    **dict.fromkeys(("exponential_decay_length_penalty", "encoder_no_repeat_ngram_size")),
    **dict.fromkeys(("dola_layers", "constraints", "force_words_ids", "watermarking_config")),
    "token_healing": False,
}
# The same for those that change only a sample.
_LACKING_TO_SAMPLE = {"min_p": 0, "typical_p": 1, "epsilon_cutoff": 0, "eta_cutoff": 0, "top_h": 0}


@register_model("samebits")
class SamebitsLM(TemplateLM):  # type: ignore[misc]
    """A run, or a Hugging Face name or folder, with the options of `samebits.load`.

    A longer text than `max_length` tokens loses its start. `seed` is for tasks that sample. The
    harness passes the last four arguments to every model, and here they change nothing.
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
        dtype: object = None,
        enable_thinking: bool | None = None,
        batch_size: object = None,
        max_batch_size: object = None,
        device: object = None,
        trust_remote_code: object = None,
        **unknown: object,
    ) -> None:
        super().__init__()
        if unknown:
            raise Refused(
                f"samebits takes no {min(unknown)} in --model_args. It takes pretrained, step, "
                "tokenizer, precision or dtype, threads, max_length, seed and enable_thinking."
            )
        precision = _precision(precision, dtype)
        if max_length is not None and not (isinstance(max_length, int) and max_length > 0):
            raise Refused(f"max_length must be a whole number above 0, not {max_length!r}.")
        self.loaded = load(
            pretrained, step=step, tokenizer=tokenizer, precision=precision, threads=threads
        )
        self.max_length = max_length or context_length(self.loaded.trained)
        self._tokenizer = self.loaded.tokenizer
        self._name = str(tokenizer or pretrained)
        self._seed = seed
        self._variables = {} if enable_thinking is None else {"enable_thinking": enable_thinking}

    def set_cache_hook(self, cache_hook: Any) -> None:
        """The harness finds an answer by its request alone, so each model gets keys of its own."""
        super().set_cache_hook(cache_hook)
        if (cache := cache_hook.dbdict) is not None:
            plain, own = cache.encode_key, self._fingerprint()
            cache.encode_key = lambda key: plain(own + key)

    def _fingerprint(self) -> str:
        """A hash of all that decides an answer, besides its request."""
        trained = self.loaded.trained
        weights = trained.digest or trained.began_with
        if isinstance(trained.weights, PublishedWeights):
            weights = trained.weights.seal()
        elif not weights and trained.starting:  # a published import
            weights = trained.starting.seal()
        model = trained.spec, weights, trained.graph, self.max_length, self._seed
        tokens = (
            self._tokenizer_fingerprint(),
            trained.given_tokens,
            trained.sources.generation,
        )
        return _hash_of((samebits.__version__, model, tokens))

    def _tokenizer_fingerprint(self) -> str:
        if not isinstance(own := self._tokenizer, PublishedTokenizer):
            return "bytes"
        chats = None
        with suppress(Refused):
            chats = own.chat_template().templates, self._variables
        return _hash_of((own.backend.to_str(), own.settings, sorted(own.stops), chats))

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
        """The harness keeps rendered chats under this name."""
        return f"{self._name.replace('/', '__')}-{self._tokenizer_fingerprint()[:16]}"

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
        template = template_of(self._tokenizer, **self._variables)
        text = template.render(chat_history, prompt=add_generation_prompt)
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
        for texts, context, answer in requests:
            if not answer:
                raise Refused(
                    "An answer has no token of its own, since it is empty or joins the last token "
                    f"of its question: {repr(texts)[-100:]}. Check the task's target_delimiter."
                )
            room = self.max_length + 1 - len(answer)
            pairs.append((self._end_of(context, room, len(answer)), answer))
        found: dict[int, tuple[float, bool]] = {}
        with tqdm(total=len(pairs), desc="Scoring", disable=disable_tqdm) as bar:
            # Questions that begin alike stay together, since they share their work.
            for part in _in_parts(sorted(range(len(pairs)), key=pairs.__getitem__)):
                scores = self.loaded.score([pairs[number] for number in part], greedy=True)
                for number, each in zip(part, scores, strict=True):
                    found[number] = each.log_likelihood, bool(each.greedy)
                    if (texts := requests[number][0]) is not None:
                        self.cache_hook.add_partial("loglikelihood", texts, found[number])
                bar.update(len(part))
        return [found[number] for number in range(len(pairs))]

    def loglikelihood_rolling(
        self, requests: Sequence[Any], disable_tqdm: bool = False
    ) -> list[float]:
        totals: list[float] = []
        for request in tqdm(requests, desc="Scoring", disable=disable_tqdm):
            tokens = self.tok_encode(request.args[0])
            windows = get_rolling_token_windows(tokens, self.prefix_token_id, self.max_length, 1)
            pairs = [(None, seen, scored) for seen, scored in map(make_disjoint_window, windows)]
            total = 0.0
            for log_likelihood, _ in self._loglikelihood_tokens(pairs, disable_tqdm=True):
                total += log_likelihood
            totals.append(total)
            self.cache_hook.add_partial("loglikelihood_rolling", request.args, total)
        return totals

    def generate_until(self, requests: Sequence[Any], disable_tqdm: bool = False) -> list[str]:
        by_options = defaultdict(list)
        for number, request in enumerate(requests):
            by_options[json.dumps(request.args[1], sort_keys=True)].append(number)
        texts: dict[int, str] = {}
        with tqdm(desc="Generating", unit=" tokens", disable=disable_tqdm) as bar:
            for encoded, numbers in by_options.items():
                options = json.loads(encoded)
                # The repeats of a prompt get other samples only within one call.
                samples = self._options(options)["do_sample"]
                for part in [numbers] if samples else _in_parts(numbers):
                    answers = self._generate([requests[x].args[0] for x in part], options, bar)
                    for number, text in zip(part, answers, strict=True):
                        texts[number] = text
                        self.cache_hook.add_partial("generate_until", requests[number].args, text)
        return [texts[number] for number in range(len(requests))]

    def _generate(self, contexts: list[str], given: dict[str, Any], bar: Any) -> list[str]:
        options = self._options(given)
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

    def _options(self, given: dict[str, Any]) -> dict[str, Any]:
        """The task's, over those of the model's `generation_config.json`, as in transformers."""
        options: dict[str, Any] = normalize_gen_kwargs(given, _NEW_TOKENS)
        lacking = _LACKING | _LACKING_TO_SAMPLE
        if isinstance(self._tokenizer, PublishedTokenizer):
            own = self._tokenizer.settings.get("generation_config.json", {})
            own = own or lacking_generation(self.loaded.trained.sources, self._tokenizer)
            options = {k: own[k] for k in (*_SAMPLING, *lacking) if own.get(k)} | options
            if own.get("top_k") == 0:
                options.setdefault("top_k", 0)
        options.setdefault("top_k", _TOP_K)
        if not options["do_sample"]:
            options["temperature"] = 0.0
        for name, neutral in lacking.items():
            value = options.pop(name, None)
            if value and value != neutral and (options["do_sample"] or name in _LACKING):
                raise Refused(
                    f"The {'task' if name in given else 'model'} generates with {name}, which "
                    f"samebits doesn't have. To do without, pass --gen_kwargs {name}={neutral}."
                )
        return options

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
        if len(context) > room:
            warnings.warn(
                f"A question loses its start, to fit a max_length of {self.max_length:,} tokens.",
                stacklevel=1,
            )
        return context[-room:] or [self.prefix_token_id]


def _hash_of(value: object) -> str:
    return blake3(msgspec.json.encode(value, order="sorted")).hexdigest()


def _precision(precision: PrecisionName | None, dtype: object) -> PrecisionName | None:
    if dtype in (None, "auto"):
        return precision
    if dtype not in _PRECISIONS or precision not in (None, _PRECISIONS[dtype]):
        raise Refused(f"samebits can't compute with dtype={dtype}. Give only a precision instead.")
    return _PRECISIONS[dtype]


def _in_parts(numbers: Sequence[int]) -> list[Sequence[int]]:
    return [numbers[at : at + _AT_ONCE] for at in range(0, len(numbers), _AT_ONCE)]
