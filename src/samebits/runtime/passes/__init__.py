"""The speed tricks. Each has a file here and a switch in `Passes`, and none changes a bit."""

from dataclasses import fields

from samebits.calls.switches import Passes as Passes

ALL = Passes()
NONE = Passes(**{each.name: False for each in fields(Passes)})
