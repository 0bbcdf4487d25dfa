"""The public names, for type checkers and editors. `__init__.py` imports each at its first use."""

from samebits import data as data
from samebits import models as models
from samebits import nn as nn
from samebits.api.reference import train_reference as train_reference
from samebits.api.template import init as init
from samebits.api.tracking import TensorBoard as TensorBoard
from samebits.api.training import join as join
from samebits.api.training import train as train
from samebits.audit.branch import fork as fork
from samebits.audit.branch import prune as prune
from samebits.audit.branch import rewind as rewind
from samebits.audit.branch import skip_damaged as skip_damaged
from samebits.audit.diff import diff as diff
from samebits.audit.inputs import stored_job as stored_job
from samebits.audit.replay import replay as replay
from samebits.audit.report import report as report
from samebits.audit.status import committed_steps as committed_steps
from samebits.audit.status import status as status
from samebits.audit.trace import trace as trace
from samebits.audit.verify import verify as verify
from samebits.cluster.host.launch import Interrupted as Interrupted
from samebits.config import DecayGroup as DecayGroup
from samebits.config import Optimizer as Optimizer
from samebits.config import Schedule as Schedule
from samebits.config import Train as Train
from samebits.data import Arrays as Arrays
from samebits.data import Tokens as Tokens
from samebits.data import hold_out as hold_out
from samebits.data.prepare import prepare as prepare
from samebits.errors import Damaged as Damaged
from samebits.errors import Diverged as Diverged
from samebits.errors import NonFinite as NonFinite
from samebits.errors import Refused as Refused
from samebits.errors import SamebitsError as SamebitsError
from samebits.errors import Unavailable as Unavailable
from samebits.inference import evaluate as evaluate
from samebits.inference import generate as generate
from samebits.inference import predict as predict
from samebits.inference.exporting import export as export
from samebits.job import Job as Job
from samebits.layout.plan import plan as plan
from samebits.models import pretrained as pretrained
from samebits.state.record import StepRecord as StepRecord

__version__: str
