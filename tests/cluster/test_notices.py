"""The ways in which a host hears that it will be taken away, besides SIGTERM."""

import os
import signal
import sys

import pytest

from tests.cluster.host.test_notices import service  # noqa: F401
from tests.cluster.real import CONFIG


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGUSR2, signal.SIGXCPU])
def test_a_schedulers_warning_to_every_process_loses_no_step(run, number):
    host = run.join(2, checkpoint__every=100000)
    run.wait(lambda: run.state.step, "a step")
    os.killpg(host.pid, number)
    host.ends_with(75)
    assert run.state.saved == run.state.step
    run.check()


OWN_HANDLERS = """
import faulthandler, signal, sys, samebits
faulthandler.register(signal.SIGUSR1)
signal.signal(signal.SIGUSR2, lambda *_: print("my handler", flush=True))
samebits.train(sys.argv[1], sys.argv[2], ranks=2)
"""


def test_a_program_keeps_the_warnings_that_it_handles_itself(run):
    script = run.adopt([sys.executable, "-c", OWN_HANDLERS, str(CONFIG), run.url])
    run.wait(lambda: run.state.step, "a step")
    for number, shown in (signal.SIGUSR1, "most recent call"), (signal.SIGUSR2, "my handler"):
        script.send_signal(number)
        run.wait(lambda shown=shown: shown in script.output, "the program's own handler")
    run.goes_on()
    assert run.goes_on().generation == 1 and script.poll() is None


@pytest.mark.slow
def test_a_clouds_notice_loses_no_step_and_keeps_the_host_away(run, service):  # noqa: F811
    option = f"--notices=aws={service.url}"
    doomed, _ = run.join(1, "--min-hosts=1", option), run.join(1, "--min-hosts=1")
    both = run.goes_on(hosts=2).generation
    service.doomed = True
    assert "AWS will terminate this machine" in doomed.ends_with(75)
    alone = run.goes_on(hosts=1, after=both).generation
    assert "AWS will terminate this machine" in run.join(1, option).ends_with(75)
    assert run.goes_on(hosts=1).generation == alone
    run.stop()
    assert run.redid_nothing()


@pytest.mark.slow
def test_a_host_that_is_stuck_goes_at_its_clouds_deadline(run, service):  # noqa: F811
    """Nothing else would end it: its first step hangs, and its stated notice is a day."""
    run.arm("batch")
    settings = {"cluster__notice": 86400, "cluster__watchdog": 86400}
    host = run.join(1, f"--notices=aws={service.url}", **settings)
    run.caught("batch")
    service.seconds, service.doomed = 10, True
    assert "AWS will terminate this machine" in host.ends_with(75)
