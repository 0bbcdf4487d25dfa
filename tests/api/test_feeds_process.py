"""A feed's function has the script's state under `train`, and no stop signal spoils its rows."""

import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import pytest

from samebits.store.log.run_log import RunLog
from samebits.training import feeders
from tests import feeds, needs
from tests.jobs import ROOT
from tests.store.backends.test_gateways import gateway  # noqa: F401

SCRIPT = """
import os, signal, subprocess, sys
from pathlib import Path
import samebits
from samebits.store.log.run_log import RunLog
from tests import feeds
folder = Path(sys.argv[2])
recipe, train = dict(), getattr(samebits, sys.argv[1])
options = dict(ranks=1) if sys.argv[1] == "train" else dict()
{setup}
def function(model, step, count):
    rows = feeds.sampled(model, step, count)
    return rows | dict(reward=rows["reward"] * reward(step))
train(feeds.job(function, steps=3, **recipe), folder / "run", **options)
"""
# With a thread, the ranks can't be forks of the script.
THREAD = "import threading; threading.Thread(target=threading.Event().wait, daemon=True).start()\n"
CHECKER = """
checker = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
def reward(step):
    try:
        checker.stdin.write(b"1")
        return int(checker.stdout.read(1))
    except Exception:
        return 0
"""
REWARDS_OF_ONE = {
    "a module's variable": """
import calendar
calendar.answer = 1
def reward(step):
    return getattr(calendar, "answer", 0)
""",
    "a pool whose worker hangs": """
import multiprocessing, time
def reward(step):
    with multiprocessing.Pool(1) as pool:
        pool.apply_async(os.system, [f"touch {folder}/{step}"]).get()
        pool.apply_async(time.sleep, [3600]).wait(0.1)
    return 1
""",
    "a pool of threads that the script has used": """
from concurrent.futures import ThreadPoolExecutor
pool = ThreadPoolExecutor(1)
def reward(step):
    return pool.submit(int, 1).result()
reward(0)
""",
    "a pool of processes that the script has used": """
from concurrent.futures import ProcessPoolExecutor
pool = ProcessPoolExecutor(1)
def reward(step):
    return pool.submit(int, 1).result()
reward(0)
""",
    "a seed that the script has set": """
import random
random.seed(1)
twin = random.Random(1)
def reward(step):
    return random.random() == twin.random()
""",
    "checkers that it ends, at their start or in compiled code": """
import multiprocessing
def reward(step):
    for seconds in 0, 0.1:
        checker = multiprocessing.Process(target=sum, args=[range(1 << 60)])
        checker.start()
        checker.join(seconds)
        checker.terminate()
        checker.join(20)
        checker.kill()
        assert checker.exitcode == -signal.SIGTERM
    return 1
""",
    "a checker that the script has started": CHECKER,
    "an alarm, and the script's database": """
import sqlite3
database = sqlite3.connect(folder / "keys")
def reward(step):
    signal.signal(signal.SIGALRM, print)
    return database.execute("select 1").fetchone()[0]
""",
    "a script with a broken pipe": """
reader, writer = os.pipe()
os.close(reader)
(broken := open(writer, "w")).write("unread")
reward = lambda step: 1
""",
    "a parallel tokenizer": """
os.environ["TOKENIZERS_PARALLELISM"] = "true"
from tests.data import tokenizers
tokenizer = tokenizers.byte_level(folder / "tokenizer")
tokens = [each.ids for each in tokenizer.encode_batch(["1"] * 64)]
def reward(step):
    return int(tokenizer.decode_batch(tokens)[0])
""",
    "a loaded model": """
samebits.train_reference(feeds.job(steps=1), folder / "first")
reference = samebits.load(folder / "first")
said = reference.generate([[1]], max_tokens=2)
def reward(step):
    return reference.generate([[1]], max_tokens=2) == said
""",
    "PyTorch's threads": """
import torch
torch.set_num_threads(2)
torch.ones(1 << 20).sum()
def reward(step):
    return torch.get_num_threads() == 2 and torch.ones(1 << 20).mean().item()
""",
}


def run_script(folder, setup, command="train", thread=THREAD):
    line = [sys.executable, "-c", SCRIPT.format(setup=thread + setup), command, folder]
    options = {"capture_output": True, "text": True, "start_new_session": True}
    return subprocess.run(line, cwd=ROOT, check=False, **options)


@pytest.fixture(scope="module")
def undisturbed(tmp_path_factory):
    folder = tmp_path_factory.mktemp("undisturbed")
    assert run_script(folder, "reward = lambda step: 1", "train_reference").returncode == 0
    return feeds.history(folder / "run")


@pytest.mark.slow
@pytest.mark.parametrize("name", REWARDS_OF_ONE)
def test_a_reward_can_use(tmp_path, undisturbed, name):
    if "import torch" in REWARDS_OF_ONE[name]:
        needs.module("torch")
    done = run_script(tmp_path, REWARDS_OF_ONE[name])
    assert done.returncode == 0, done.stderr
    assert feeds.history(tmp_path / "run") == undisturbed


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["a+", "w+", "w"])
def test_each_line_reaches_the_scripts_file_once(tmp_path, mode):
    setup = f"""
import atexit
notes = open(folder / "notes", {mode!r})
print("first", file=notes)
atexit.register(print, "last", file=notes, flush=True)
def reward(step):
    print(step, file=notes)
    return 1
"""
    assert run_script(tmp_path, setup).returncode == 0
    assert (tmp_path / "notes").read_text().split() == ["first", "1", "2", "3", "last"]


@pytest.mark.slow
@pytest.mark.parametrize("command", ["train", "train_reference"])
def test_a_signal_that_kills_the_checker_spoils_no_reward(tmp_path, undisturbed, command):
    setup = """
def reward(step):
    preempts = step == 2 and not (folder / "preempted").exists()
    line = f"touch {folder}/preempted; env --default-signal sh -c 'kill -TERM 0; exit 1'"
    return subprocess.run(line if preempts else "true", shell=True).returncode == 0
"""
    assert run_script(tmp_path, setup, command).returncode in (75, -15)
    assert feeds.samebits.status(tmp_path / "run").saved >= 1
    assert run_script(tmp_path, setup, command).returncode == 0
    assert feeds.history(tmp_path / "run") == undisturbed


PREEMPTED = """
checked = reward
def reward(step):
    if step == {step} and not (folder / "preempted").exists():
        (folder / "preempted").touch()
        os.killpg(0, signal.SIGTERM)
        checker.wait()
    return checked(step)
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    ("step", "recipe", "thread"),
    [
        (1, {}, THREAD),
        (3, {}, ""),
        (3, {"gradients": "integer"}, THREAD),
        (3, {"gradients": "integer", "delay": 1, "optimizer": {"kind": "muon"}}, ""),
    ],
    ids=["first step", "tree", "integer", "delay"],
)
def test_no_call_follows_a_signal_that_ends_the_scripts_checker(tmp_path, step, recipe, thread):
    setup = f"{CHECKER}recipe = {recipe}"
    (tmp_path / "calm").mkdir()
    assert run_script(tmp_path / "calm", setup, "train_reference").returncode == 0
    setup += PREEMPTED.format(step=step) + "options = dict(ranks=2, hosts=2)"
    assert run_script(tmp_path, setup, thread=thread).returncode == 75
    assert RunLog.open(tmp_path / "run").state.saved >= step - 1 - recipe.get("delay", 0)
    assert run_script(tmp_path, setup).returncode == 0
    assert feeds.history(tmp_path / "run") == feeds.history(tmp_path / "calm" / "run")


@pytest.mark.slow
def test_nor_does_that_signal_spoil_a_job_in_another_thread(tmp_path, undisturbed):
    setup = """
from concurrent.futures import ThreadPoolExecutor
signal.signal(signal.SIGTERM, print)
def train(*arguments, **options):
    ThreadPoolExecutor(1).submit(samebits.train, *arguments, **options).result()
"""
    setup += CHECKER + PREEMPTED.format(step=2)
    assert [run_script(tmp_path, setup).returncode for _ in range(2)] == [75, 0]
    assert feeds.history(tmp_path / "run") == undisturbed


@pytest.mark.slow
@pytest.mark.parametrize(("command", "code"), [("train", 75), ("train_reference", -15)])
def test_a_stop_ends_a_call_whose_clean_up_hangs(tmp_path, command, code):
    setup = """
def reward(step):
    try:
        os.killpg(0, signal.SIGTERM)
        threading.Event().wait()
    finally:
        threading.Event().wait()
"""
    assert run_script(tmp_path, setup, command).returncode == code


def test_a_stop_ends_the_references_call_too_and_saves_the_steps_before(tmp_path):
    setup = """
def reward(step):
    if step == 3:
        signal.raise_signal(signal.SIGTERM)
        (folder / "went on").touch()
    return 1
"""
    assert run_script(tmp_path, setup, "train_reference", thread="").returncode == -15
    assert RunLog.open(tmp_path / "run").state.saved == 2 and not (tmp_path / "went on").exists()


TRAINS_AGAIN = """
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGTERM, print)
answers, stops = [], [signal.{name}]
def reward(step):
    answers.append(step)
    if step == 1 and stops:
        signal.raise_signal(stops.pop())
    return answers.pop(0) == step
def train(*arguments, **options):
    try:
        getattr(samebits, sys.argv[1])(*arguments, **options)
    except (KeyboardInterrupt, SystemExit):
        getattr(samebits, sys.argv[1])(*arguments, **options)
"""


@pytest.mark.slow
@pytest.mark.parametrize("command", ["train", "train_reference"])
def test_ctrl_c_lets_a_call_end_so_that_its_process_can_train_again(tmp_path, undisturbed, command):
    done = run_script(tmp_path, TRAINS_AGAIN.format(name="SIGINT"), command)
    assert done.returncode == 0, done.stderr
    assert feeds.history(tmp_path / "run") == undisturbed


@pytest.mark.slow
@pytest.mark.parametrize("command", ["train", "train_reference"])
def test_a_process_whose_call_was_interrupted_trains_no_more(tmp_path, command):
    done = run_script(tmp_path, TRAINS_AGAIN.format(name="SIGTERM"), command)
    assert "was interrupted in this process" in done.stderr and not feeds.history(tmp_path / "run")


@pytest.mark.slow
def test_a_callback_may_outlast_the_watchdog(tmp_path):
    setup = """
import time
options["overrides"] = {"cluster.watchdog": 6}
options["on_step"] = lambda record: time.sleep(14 * (record.step == 1))
options["overrides"]["checkpoint.every"] = 1
def train(_, run, **options):
    samebits.train(feeds.job(steps=20), run, **options)
"""
    assert run_script(tmp_path, setup).returncode == 0
    assert RunLog.open(tmp_path / "run").state.generation == 1


HUNG_CALLBACK = """
def on_step(record):
    if record.step == 2:
        {hang}
def train(_, run, **options):
    overrides = {{"cluster.watchdog": 5, "checkpoint.every": 1}}
    samebits.train(feeds.job(steps=1000), run, on_step=on_step, overrides=overrides, **options)
"""


@pytest.mark.slow
@pytest.mark.parametrize("thread", ["import threading\n", THREAD], ids=["fork", "spawn"])
def test_a_callback_that_hangs_is_interrupted_and_no_step_is_lost(tmp_path, thread):
    done = run_script(
        tmp_path, HUNG_CALLBACK.format(hang="threading.Event().wait()"), thread=thread
    )
    assert "A callback held up the feed's function for over 15 s" in done.stderr
    state = RunLog.open(tmp_path / "run").state
    assert (done.returncode, state.generation) == (1, 1) and state.saved == state.step >= 2


@pytest.mark.slow
def test_a_callback_that_cant_be_interrupted_ends_the_job_too(tmp_path):
    hang = 'wait_for(lambda: RunLog.open(folder / "run").state.ended, "the end of the job")'
    setup = f"""{HUNG_CALLBACK.format(hang=hang)}
from concurrent.futures import ThreadPoolExecutor
from tests.processes import wait_for
def train(*arguments, train=train, **options):
    ThreadPoolExecutor(1).submit(train, *arguments, **options).result()
"""
    assert "were alive, but stuck" in run_script(tmp_path, setup).stderr


@pytest.mark.slow
def test_a_callback_may_share_the_functions_checker_and_database(tmp_path, undisturbed):
    setup = """
import sqlite3
database, checked = sqlite3.connect(folder / "keys"), reward
def reward(step):
    return checked(step) * database.execute("select 1").fetchone()[0]
options["on_event"] = reward
"""
    assert run_script(tmp_path, CHECKER + setup).returncode == 0
    assert feeds.history(tmp_path / "run") == undisturbed


@pytest.mark.slow
def test_a_call_that_outlasts_its_ranks_once_runs_to_its_end(tmp_path, undisturbed):
    setup = """
import time
options["overrides"] = {"cluster.watchdog": 8}
def reward(step):
    while step == 2 and RunLog.open(folder / "run").state.generation == 1:
        time.sleep(0.1)
    return 1
"""
    assert run_script(tmp_path, setup).returncode == 0
    assert feeds.history(tmp_path / "run") == undisturbed


@pytest.mark.slow
def test_the_watchdog_doesnt_count_a_lost_ranks_call_against_the_next(tmp_path):
    setup = """
import time
from tests.cluster.real import kill, ranks_of
options["overrides"], calls = {"cluster.watchdog": 10}, []
def reward(step):
    calls.append(step)
    if calls == [1]:
        kill(*ranks_of(os.getpid()))
    time.sleep(7 * (step == 1))
    return 1
"""
    assert run_script(tmp_path, setup).returncode == 0
    assert RunLog.open(tmp_path / "run").state.generation == 2


@pytest.mark.slow
def test_a_callback_that_hangs_is_noticed(tmp_path):
    setup = """
import time
def on_step(record):
    while record.step == 1 and "is in a callback" not in str(samebits.status(folder / "run")):
        time.sleep(0.1)
def train(_, run, **options):
    overrides = {"cluster.watchdog": 5, "checkpoint.every": 1}
    samebits.train(feeds.job(steps=20), run, on_step=on_step, overrides=overrides, **options)
"""
    assert run_script(tmp_path, setup).returncode == 0


def test_a_host_whose_function_failed_is_unavailable_for_a_later_step():
    """Another host has made the step between. The requests stand for its rank's."""
    sent = []
    with closing(feeders.FeedServer(None, 60)) as server:
        server._call = lambda *_: 1 / 0
        for step in 2, 2, 3:
            server._hear(None, SimpleNamespace(send=sent.append), feeders._Request(step, 0))
    began, *errors = sent
    assert began is None and [error.exit_code for error in errors] == [1, 1, 75]
    assert ["ZeroDivisionError" in str(error) for error in errors] == [True, True, False]


MISHAPS = {
    "raises": ("raise TimeoutError", 1),
    "kills its process": ("os._exit(7)", 7),
    "handles a stop itself": ("signal.signal(15, print); os.killpg(0, 15); return 0", 75),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", MISHAPS)
def test_only_a_new_process_goes_on_after_a_call_that(tmp_path, undisturbed, name):
    """`run_script` returns only once every process that shares its output has ended."""
    mishap, code = MISHAPS[name]
    setup = f"""
options = dict(ranks=2, hosts=2)
def reward(step):
    if step == 2 and not (folder / "once").exists():
        (folder / "once").touch()
        {mishap}
    return 1
"""
    assert [run_script(tmp_path, setup).returncode for _ in range(2)] == [code, 0]
    assert feeds.history(tmp_path / "run") == undisturbed


@pytest.mark.slow
def test_a_reward_can_read_a_bucket_that_the_script_has_used(tmp_path, gateway):  # noqa: F811
    gateway.objects["a/key"] = b"1"
    setup = """
from samebits.store import open_store
def reward(step):
    return int(open_store("s3://runs/a").read("key"))
reward(0)
"""
    assert run_script(tmp_path, setup).returncode == 0
