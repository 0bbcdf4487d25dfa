"""How two jobs differ, by the keys of their configs. A spec has only fingerprints of files."""

from collections.abc import Iterator, Sequence

from samebits import config
from samebits.config import Table
from samebits.errors import Refused
from samebits.job.data_finder import Era
from samebits.job.definition import Job
from samebits.sources import Sources
from samebits.spec import OTHER_CONTENTS, Spec, brief, differences
from samebits.text import count, first_few

_UNREAD = ("held_out_mask", "allow_overlap", "weight")  # by the training data's fingerprint
_RECORDED = ("data.tokenizer_built", "data.commits.")  # by the run, from keys that the user wrote
_OF_WEIGHTS = ("model.pretrained", "model.revision", "model.weights", "model.weights_step")


def config_differences(
    a: tuple[Spec, Sources], b: tuple[Spec, Sources], form: str = "{} against {}"
) -> list[str]:
    """Like `differences`, for specs with their sources, which say what made an input differ."""
    lines: list[str] = []
    for line in differences(a[0], b[0], form):
        subject = line.removesuffix(f": {OTHER_CONTENTS}")
        keys = []
        if subject == "starting weights":
            keys = [line, *_keys(a[1].model, b[1].model, "model", form, _OF_WEIGHTS)]
        elif subject != line and a[1].data and b[1].data:
            keys = [x for x in _keys(a[1].data, b[1].data, "data", form, ()) if _is_of(subject, x)]
        lines += keys or [line]
    return list(dict.fromkeys(lines))


def _is_of(subject: str, line: str) -> bool:
    return line.startswith(f"{subject}.") or not line.startswith("data.sources.")


def _keys(a: Table, b: Table, section: str, form: str, only: tuple[str, ...]) -> Iterator[str]:
    left, right = (config.dotted({section: each}) for each in (a, b))
    for key in only or sorted(left.keys() | right.keys()):
        was, now = config.as_builtins([left.get(key), right.get(key)], key)
        name = key.rpartition(".")[2]
        if was == now or name in _UNREAD or key.startswith(_RECORDED):
            continue
        if not (isinstance(was, list) and isinstance(now, list)):
            yield f"{key}: {form.format(*('none' if x is None else brief(x) for x in (was, now)))}"
        elif name != "held_out":
            yield f"{key}: {_files(was, now, form)}"


def _files(was: list[str], now: list[str], form: str) -> str:
    sides = {"without": sorted({*was} - {*now}), "with": sorted({*now} - {*was})}
    changes = " and ".join(
        f"{word} {first_few(files, 3)}" for word, files in sides.items() if files
    )
    counts = form.format(count(len(was), "file"), len(now))
    return f"{counts}, {changes or 'in another order'}"


def require_the_runs_data(job: Job, eras: Sequence[Era]) -> None:
    """Refuses a config with data that the run never had. A leader couldn't name the files."""
    if not job.sources.data or any(era.spec.data == job.spec.data for era in eras):
        return
    lines = config_differences((eras[0].spec, eras[0].sources), (job.spec, job.sources))
    raise Refused(
        f"The run has another spec than this job (the run's values come first): {'; '.join(lines)}."
        " Use the run's config, which samebits config prints, or amend or fork the run. To go on"
        " with the files that the run recorded, leave the config out."
    )
