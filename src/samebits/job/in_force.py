"""The job that a run has in force, as `config`, `fork` and a start with no config all read it.

An era has the spec and the training data. The settings and the held-out data may change at any
restart, so those are a generation's, under the era's amendments.
"""

from collections.abc import Collection
from typing import NamedTuple

from samebits import config
from samebits.config import Settings, Table
from samebits.job.data_finder import Era, era_after
from samebits.sources import Sources
from samebits.store.checkpoints.retention import retention_of
from samebits.store.log.entries import Generation, RunState
from samebits.store.log.held_out import HeldOut, generations_of, held_out_for
from samebits.store.log.run_log import RunLog

OF_THE_CLUSTER = ("layout.", "cluster.min_hosts")  # Other hosts than the run's don't take these.
_RETENTION = ("checkpoint.keep", "checkpoint.keep_every")
_HELD_OUT = ("held_out", "held_out_mask")


class InForce(NamedTuple):
    era: Era
    generation: Generation | None

    @staticmethod
    def next_in(era: Era) -> "InForce":
        """The job with which the run's last hosts would compute a step of `era`."""
        return InForce(era, era.log.state.current)

    @staticmethod
    def at(log: RunLog, step: int) -> "InForce":
        """The job that computed `step`, or that will."""
        era = era_after(log, log.state.amendments_before(step))
        if step > log.state.step:
            return InForce.next_in(era)
        began = (x for x in generations_of(log) if not x.checkpoint or x.checkpoint.step < step)
        return InForce(era, next(began, None))

    @property
    def own_settings(self) -> Table:
        """Those that are not at their defaults, without amendments. Keys are dotted."""
        if self.generation is None:
            return dict(self.era.log.sources().settings or {})
        return self.generation.settings | _unusual_retention(self.generation)

    @property
    def amended_settings(self) -> Table:
        return self.era.amendments[-1].settings if self.era.amendments else {}

    @property
    def retention(self) -> Table:
        return {key: value for key, value in self.own_settings.items() if key in _RETENTION}

    def held_out(self, search: bool = True) -> HeldOut:
        """A `search` for files that have moved reads them."""
        return held_out_for(self.era.log, self.era.sources, self.generation, search)

    def data_table(self, held_out: HeldOut) -> Table:
        """The era's `[data]` table, with the files of `held_out` in place of those on record."""
        table = self.era.sources.data
        if not (held_out.table or held_out.own):
            return table
        files = held_out.table or {"held_out": 0}
        rest = {key: value for key, value in table.items() if key not in _HELD_OUT}
        return rest | {key: files[key] for key in _HELD_OUT if files.get(key) is not None}

    def over(self, given: Settings, named: Collection[str]) -> Settings:
        """A config's settings, with those that a fork has from its ancestors' amendments.

        They replace only values that the fork passed over, and no key that the user has `named`.
        """
        values = dotted_settings(given)
        first = dotted_settings(Settings()) | (self.era.log.sources().settings or {})
        first |= dict.fromkeys(_RETENTION) | self.retention  # A restart may have changed it.
        stale = {key for key, old in passed_over_settings(self.era) if values.get(key) == old}
        if self.generation is None:  # Until then, no entry of the log has the retention.
            stale |= {key for key in _RETENTION if values[key] is None}
        taken = {key: first[key] for key in stale if key not in named and first[key] != values[key]}
        return config.convert(config.override({}, values | taken), Settings)


def _unusual_retention(generation: Generation) -> Table:
    """It belongs to the run, so the generation's hosts may not have given it."""
    if (kept := generation.retention) is None:
        return {}
    usual = retention_of(RunState())
    values = kept.unamended or (kept.keep, kept.keep_every)
    found = zip(_RETENTION, values, (usual.keep, usual.keep_every), strict=True)
    return {key: value for key, value, default in found if value != default}


def dotted_settings(settings: Settings) -> Table:
    return config.dotted(config.as_builtins(settings, ""))


def kept_amendments(sources: Sources) -> list[str]:
    """The dotted keys of its spec in which a fork follows its parent, and not its config."""
    keys = (key for key, _ in sources.passed_over)
    return [".".join(key) for key in keys if key[0] not in Settings.__struct_fields__]


def passed_over_settings(era: Era) -> list[tuple[str, object]]:
    """The values that settings had before a fork's ancestors amended them."""
    pairs = era.log.sources().passed_over
    return [(".".join(key), old) for key, old in pairs if key[0] in Settings.__struct_fields__]
