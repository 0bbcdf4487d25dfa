"""Whatever becomes of its output or its terminal, training goes on, or saves before it stops."""

import fcntl
import os
import pty
import signal
import subprocess
import sys
import termios
from pathlib import Path

import pytest

import samebits
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests import jobs, needs
from tests.cluster.real import kill, session
from tests.processes import PATIENCE, is_asleep, wait_for

SETS = [f"--set={key}={value}" for key, value in jobs.SMALLER.items()]
ENDLESS = "--set=train.steps=1000000", "--set=checkpoint.seconds=100000"
SAMEBITS = sys.executable, "-m", "samebits"


class Training:
    def __init__(self, run):
        self.run, self.processes = run, []

    def start(self, *arguments, command=("train", "--ranks=2"), prefix=(), **options):
        line = [*prefix, *SAMEBITS, *command, jobs.TINY, *SETS, "--run", self.run, *arguments]
        return self.adopt(line, **options)

    def adopt(self, line, **options):
        # The tests themselves may run under nohup.
        line = ["env", "--default-signal=HUP", *map(str, line)]
        self.processes.append(subprocess.Popen(line, start_new_session=True, **options))
        return self.processes[-1]

    @property
    def state(self):
        return RunLog(open_store(self.run)).state

    def reach(self, step):
        def there():
            assert self.processes[-1].poll() is None
            return self.state.step >= step

        wait_for(there, f"step {step}")

    def saved_all(self):
        state = self.state
        return state.latest is not None and state.latest.step == state.step


@pytest.fixture
def training(tmp_path):
    training = Training(tmp_path / "run")
    yield training
    for process in training.processes:
        kill(*session(process.pid))
        process.wait()


def small_pipe():
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    return open(reader, "rb", 0), open(writer, "wb", 0)


@pytest.mark.slow
@pytest.mark.parametrize("command", [("train", "--ranks=2"), ("reference",)], ids=" ".join)
@pytest.mark.parametrize("redirect", [">&-", "<&- >&- 2>&-", ">/dev/full", ">/dev/full 2>&1"])
def test_training_finishes_with_a_closed_or_full_output(training, command, redirect):
    shell = "sh", "-c", f'exec "$@" {redirect}', "sh"
    process = training.start(command=command, prefix=shell, stderr=subprocess.PIPE)
    assert (process.communicate()[1], process.returncode) == (b"", 0)
    assert training.state.latest.step == 12


@pytest.mark.slow
@pytest.mark.parametrize("command", [("train", "--ranks=2"), ("reference",)], ids=" ".join)
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_a_signal_that_ends_the_pipes_reader_too_saves(training, command, number):
    pipe = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    process = training.start(*ENDLESS, command=command, **pipe)
    training.reach(1)
    process.stdout.close()
    os.killpg(process.pid, number)
    assert process.wait(PATIENCE) == 75
    assert training.saved_all()


@pytest.mark.slow
def test_a_reader_that_never_reads_holds_up_neither_steps_nor_the_end(training):
    reader, writer = small_pipe()
    with reader, writer:
        process = training.start(*ENDLESS, stdout=writer, stderr=writer)
        training.reach(200)
        process.terminate()
        assert process.wait(PATIENCE) == 75
    assert training.saved_all()


@pytest.mark.slow
def test_a_terminal_that_hangs_up_saves(training):
    ours, theirs = pty.openpty()
    process = training.start(
        *ENDLESS,
        **dict.fromkeys(("stdin", "stdout", "stderr"), theirs),
        preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0),
        env=os.environ | {"TERM": "xterm"},
    )
    os.close(theirs)
    training.reach(5)
    os.close(ours)
    assert process.wait(PATIENCE) == 75
    assert training.saved_all()


@pytest.mark.slow
def test_under_nohup_a_hangup_changes_nothing(training):
    process = training.start("--set=train.steps=300", prefix=["nohup"], stdout=subprocess.DEVNULL)
    training.reach(1)
    os.killpg(process.pid, signal.SIGHUP)
    assert process.wait(PATIENCE) == 0


CALLER = """
import sys, threading, samebits
from tests.jobs import small_job
if sys.argv[2] == "with threads":  # Such a caller starts a new interpreter.
    threading.Thread(target=threading.Event().wait, daemon=True).start()

def on_step(record):
    if record.step == 3:
        print("here", flush=True)
        {action}

try:
    samebits.train(small_job(train__steps=10**6), sys.argv[1], ranks=2, on_step=on_step)
except KeyError as error:
    print("raised", error)
"""


@pytest.mark.slow
@pytest.mark.parametrize("caller", ["alone", "with threads"])
def test_a_callback_that_raises_saves_first(training, caller):
    script = CALLER.format(action="raise KeyError(3)")
    line = [sys.executable, "-c", script, training.run, caller]
    process = training.adopt(line, stdout=subprocess.PIPE, cwd=jobs.ROOT)
    assert process.communicate()[0] == b"here\nraised 3\n"
    assert training.saved_all() and training.state.step >= 3


@pytest.mark.slow
@pytest.mark.parametrize("caller", ["alone", "with threads"])
def test_sigterm_saves_while_a_callback_is_stuck(training, caller):
    script = CALLER.format(action="sys.stdin.read()")
    line = [sys.executable, "-c", script, training.run, caller]
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    process = training.adopt(line, cwd=jobs.ROOT, **pipes)
    assert process.stdout.readline() == b"here\n"
    process.terminate()
    wait_for(lambda: samebits.status(training.run).condition == "stopped", "the job to stop")
    assert training.saved_all()
    assert (process.communicate()[0], process.returncode) == (b"", 75)


@pytest.mark.slow
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGUSR1])
@pytest.mark.parametrize("caller", ["alone", "with threads"])
def test_a_signal_saves_while_a_callback_holds_the_interpreter(training, caller, number):
    script = CALLER.format(
        action="import ctypes; lock = ctypes.create_string_buffer(64); "
        "[ctypes.PyDLL(None).pthread_mutex_lock(lock) for _ in range(2)]"
    )
    line = [sys.executable, "-c", script, training.run, caller]
    process = training.adopt(line, cwd=jobs.ROOT, stdout=subprocess.PIPE)
    assert process.stdout.readline() == b"here\n"
    process.send_signal(number)
    wait_for(lambda: samebits.status(training.run).condition == "stopped", "the job to stop")
    assert training.saved_all()


@pytest.mark.slow
@pytest.mark.parametrize("caller", ["alone", "with threads"])
def test_a_signal_to_a_callbacks_fork_ends_only_that(training, caller):
    script = CALLER.format(
        action="import os; pid = os.fork() or os._exit(os.kill(os.getpid(), 15) or 0); "
        "print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), flush=True)"
    )
    line = [sys.executable, "-c", script, training.run, caller]
    process = training.adopt(line, cwd=jobs.ROOT, stdout=subprocess.PIPE)
    assert [process.stdout.readline() for _ in range(2)] == [b"here\n", b"-15\n"]
    training.reach(training.state.step + 50)


@pytest.mark.slow
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
@pytest.mark.parametrize("caller", ["alone", "with threads"])
def test_a_signal_saves_after_a_callback_has_unset_the_wakeup_socket(training, caller, number):
    script = CALLER.format(action="import signal; signal.set_wakeup_fd(-1); print(flush=True)")
    line = [sys.executable, "-c", script, training.run, caller]
    process = training.adopt(line, cwd=jobs.ROOT, stdout=subprocess.PIPE)
    assert [process.stdout.readline() for _ in range(2)] == [b"here\n", b"\n"]
    process.send_signal(number)
    process.wait(PATIENCE)
    assert training.saved_all()


def test_the_reference_saves_before_a_callbacks_exception_goes_on(training):
    with pytest.raises(ZeroDivisionError):
        job = jobs.small_job(train__steps=10**6)
        samebits.train_reference(job, training.run, on_step=lambda _: 1 / 0)
    assert training.saved_all()


def test_sigterm_ends_a_script_once_the_reference_has_saved(training):
    script = (
        "import sys, samebits; from tests.jobs import small_job; "
        "samebits.train_reference(small_job(train__steps=10**6), sys.argv[1])"
    )
    process = training.adopt([sys.executable, "-c", script, training.run], cwd=jobs.ROOT)
    training.reach(1)
    process.terminate()
    assert process.wait(PATIENCE) == -signal.SIGTERM
    assert training.saved_all()


def test_sigterm_ends_process_1_while_it_starts(training, tmp_path):
    unshare = needs.program("unshare"), "--pid", "--fork", "--mount-proc"
    if subprocess.run([*unshare, "true"], capture_output=True, check=False).returncode:
        needs.missing("making namespaces needs root")
    os.mkfifo(config := tmp_path / "job.toml")
    process = training.adopt([*unshare, *SAMEBITS, "train", config, "--run", training.run])
    with config.open("w"):  # It is now reading its config.
        (first,) = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        # Python handles a signal that comes just before a read only once that read has returned.
        wait_for(lambda: is_asleep(first), "the read to begin")
        os.kill(int(first), signal.SIGTERM)
        assert process.wait(PATIENCE) == 128 + signal.SIGTERM


@pytest.mark.slow
@pytest.mark.parametrize("limit", [12, 16, 24, 36, 40, 44, 48, 56])
def test_a_low_limit_on_open_files_is_named(training, limit):
    shell = "sh", "-c", f'ulimit -n {limit}; exec "$@"', "sh"
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    process = training.start(command=("train", "--ranks=8", "--tp=2"), prefix=shell, **pipes)
    said = process.communicate()[1]
    if process.returncode or limit < 32:
        assert (process.returncode, said.count("\n")) == (2, 1), said
        assert f"may have {limit} open files" in said and "ulimit -n" in said


@pytest.mark.parametrize("command", ["status", "log", "verify"])
def test_a_result_that_cannot_be_written_is_one_message(training, command):
    samebits.train_reference(jobs.small_job(), training.run, until=1)
    with open("/dev/full", "w") as full:
        line = [*SAMEBITS, command, training.run]
        process = training.adopt(line, stdout=full, stderr=subprocess.PIPE)
    said = b"samebits: Can't write the output: No space left on device.\n"
    assert (process.communicate()[1], process.returncode) == (said, 2)


def test_an_error_keeps_its_exit_code_when_it_cannot_be_shown(training):
    with open("/dev/full", "w") as full:
        assert training.start("--set=train.sed=1", stderr=full).wait(PATIENCE) == 2
