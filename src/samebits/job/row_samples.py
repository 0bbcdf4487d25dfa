"""Some rows of each class that states its fingerprint, which must stay those of its run.

What a class computes in `__init__` or at its first read has the script's threads, which no limit
on its reads can reach. A stated fingerprint would hide the other rows.
"""

from collections.abc import Sequence

from samebits.data import Dataset
from samebits.data.recorded import sources_of
from samebits.errors import Refused
from samebits.store import RunLog

ROW_SAMPLES = "row_samples"  # in a script's sources, by each dataset's fingerprint
OTHER_ROWS_ADVICE = (
    "A value that it computes once with PyTorch or NumPy, such as a mean, depends on the count of "
    "threads: set OMP_NUM_THREADS and OPENBLAS_NUM_THREADS to the count that the script had then, "
    "which by default was its machine's cores. To train on the new rows, give it another "
    "fingerprint, and fork the run."
)


def checked_row_samples(data: Dataset, logs: Sequence[RunLog]) -> dict[str, str]:
    """The samples of rows in `data`, by fingerprint. Refused if one of these runs has others."""
    samples = {}
    for name, source in sources_of(data).items():
        if (sample := source.sample_of_stated()) is None:
            continue
        fingerprint = source.seal()
        samples[fingerprint] = sample
        for log in dict.fromkeys(logs):
            # Releases up to 0.5.0 recorded only the first of a sample's two hashes.
            if not sample.startswith(log.sources().get(ROW_SAMPLES, {}).get(fingerprint, "")):
                raise Refused(
                    f"The {f'source {name}' if name else 'dataset'} states the same fingerprint as "
                    f"when {log.store.url} began, but has other rows. {OTHER_ROWS_ADVICE}"
                )
    return samples
