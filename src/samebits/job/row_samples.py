"""Some rows of each class that states its fingerprint, which must stay those of its run.

What a class computes in `__init__` or at its first read has the script's threads, which no limit
on its reads can reach. A stated fingerprint would hide the other rows.
"""

from collections.abc import Callable, Sequence

from samebits.data import Dataset
from samebits.data.recorded import sources_of
from samebits.errors import Refused
from samebits.store.log.run_log import RunLog

THREADS_ADVICE = (
    "A value that it computes once with PyTorch or NumPy, such as a mean, depends on the count of "
    "threads: set OMP_NUM_THREADS and OPENBLAS_NUM_THREADS to the count that the script had then, "
    "which by default was its machine's cores."
)
OTHER_ROWS_ADVICE = (
    f"{THREADS_ADVICE} To train on the new rows, give it another fingerprint, and fork the run. If "
    "the run's own rows were wrong, so are the steps that read them: begin a new run."
)
_FEW_ROWS_ADVICE = (
    "Either the data has changed, or one of the machines misreads it, perhaps the one that began "
    "the run. A replay with these rows names the first step that comes out otherwise. If these "
    "rows are right, give the class another fingerprint, and fork the run before any such step."
)

OnFewRows = Callable[[Refused], None]


def refuse(refusal: Refused) -> None:
    raise refusal


def checked_row_samples(
    data: Dataset, logs: Sequence[RunLog], on_few_rows: OnFewRows = refuse
) -> dict[str, str]:
    """The samples of rows in `data`, by fingerprint. Refused if one of these runs has others.

    If only some of a sample's rows differ, the run's own may be wrong, and `on_few_rows` decides.
    """
    samples = {}
    for name, source in sources_of(data).items():
        if (sample := source.sample_of_stated()) is None:
            continue
        fingerprint = source.seal()
        samples[fingerprint] = sample
        whole, *rows = sample.split()
        for log in dict.fromkeys(logs):
            first, *first_rows = log.sources().row_samples.get(fingerprint, sample).split()
            if first == whole:
                continue
            problem = (
                f"The {f'source {name}' if name else 'dataset'} states the same fingerprint as "
                f"when {log.store.url} began, but has other rows."
            )
            # Releases up to 0.5.0 recorded no hash of each row.
            if not any(one == other for one, other in zip(rows, first_rows, strict=False)):
                raise Refused(f"{problem} {OTHER_ROWS_ADVICE}")
            on_few_rows(Refused(f"{problem} {_FEW_ROWS_ADVICE} {THREADS_ADVICE}"))
    return samples
