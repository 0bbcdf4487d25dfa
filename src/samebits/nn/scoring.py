"""The scorer is in runtime/scoring.py."""

from samebits.runtime.scoring import Scorer as Scorer
