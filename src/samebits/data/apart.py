"""Whether a held-out row has a token that is trained on, however the data was put together."""

from collections import defaultdict
from collections.abc import Iterable

from samebits.data.dataset import Dataset, Targets
from samebits.data.formats import identity


def trained_held_out_rows(training: Dataset, held_out: Iterable[Dataset]) -> str | None:
    """Why a held-out loss would be a training loss, if it would."""
    kept: dict[object, list[Targets]] = defaultdict(list)
    for each in (found for dataset in held_out for found in dataset.targets(0, len(dataset))):
        kept[identity(each.file), each.field].append(each)
    for trained in training.targets(0, len(training)) if kept else ():
        for each in kept.get((identity(trained.file), trained.field), ()):
            if max(each.start, trained.start) < min(each.stop, trained.stop):
                return (
                    f"The held-out rows of {each.file} would be trained on, since the training "
                    "data reaches that file another way too. Name each file once, in one source, "
                    "or hold out a file of its own."
                )
    return None
