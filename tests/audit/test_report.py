import json
import shutil
from html.parser import HTMLParser

import msgspec
import numpy as np
import pytest

import samebits
from samebits import StepRecord
from samebits.store.log.entries import Ended, Generation, Steps
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from tests.audit.runs import command, contents
from tests.store.writer import flip

HOSTILE = "</title></style>\"'><script>alert(1)</script><img src=x>"


class Page(HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.names, self.text = set(), ""
        self.feed(path.read_text("utf-8"))

    def handle_starttag(self, tag, attributes):
        self.names |= {tag, *dict(attributes)}

    def handle_data(self, data):
        self.text += data


def test_the_page_and_the_json_hold_the_same_facts(run, tmp_path):
    before = contents(run)
    assert command("report", run, cwd=tmp_path).returncode == 0
    facts, page = json.loads((tmp_path / "report.json").read_text()), Page(tmp_path / "report.html")
    assert facts["verification"]["head"] == RunLog.open(run).head
    assert facts["steps"] == json.loads(msgspec.json.encode(samebits.committed_steps(run)))
    assert facts["parameters"] == 2 * 50 * 16 + 4 * 16 * 16 + 3 * 16 * 32 + 3 * 16
    for words in (
        *("Log verified", "4,208", "train.batch", facts["verification"]["head"]),
        *(facts["spec"]["data"], facts["spec_hash"], f"{facts['steps'][-1]['loss']:.4f}"),
    ):
        assert words in page.text
    assert "polyline" in page.names and contents(run) == before


def test_a_runs_text_stays_text_and_nothing_is_loaded(run, tmp_path):
    log, host = RunLog.open(run), Host(HOSTILE, 1, HOSTILE, HOSTILE)
    for number in 2, 3:
        versions = {HOSTILE: HOSTILE}
        log.append(Generation(number, HOSTILE, (host,), log.state.latest, {}, HOSTILE, versions))
    log.append(Ended(3, "failed", HOSTILE))
    samebits.rewind(run, 9, HOSTILE)
    facts = samebits.report(run.rename(tmp_path / "<script>"), tmp_path / "report.html")
    kinds = [event.kind for event in facts.events][-5:]
    assert kinds == ["generation", "fault", "generation", "fault", "rewind"]
    page = Page(tmp_path / "report.html")
    assert HOSTILE in page.text and not page.names & {"script", "img", "link", "src", "href"}


def test_a_resize_is_no_fault_but_a_crash_is(run):
    max(run.glob("log/*/*.json")).unlink()  # the generation's end
    log = RunLog.open(run)
    log.append(Generation(2, "a", (), log.state.latest, cause="b joined"))
    log.append(Steps(2, (StepRecord(13, 1.0, 1.0, 1, 1.0, ""),)))
    log.append(Generation(3, "a", (), log.state.latest, cause="b died"))
    resize, fault, recovery = samebits.report(run).events[-3:]
    assert (resize.kind, resize.step) == ("generation", 12) and "b joined" in resize.text
    assert (fault.kind, fault.step, fault.text) == ("fault", 13, "b died")
    assert recovery.step == 12 and "1 step to redo" in recovery.text


@pytest.mark.slow
def test_a_damaged_run_gets_a_report_that_says_so(run, tmp_path):
    harmed = [max(run.glob("log/*/*.json")), *run.glob("specs/*")]
    for path in harmed:
        flip(path, 100)
    assert command("report", run, "-o", tmp_path / "new/page.html").returncode == 3
    text = Page(tmp_path / "new/page.html").text
    assert "Damaged: 2 problems" in text and all(str(path) in text for path in harmed)
    assert command("report", run, "-o", tmp_path / "page.json").returncode == 2


def test_the_page_of_a_long_run_stays_small(run, tmp_path):
    log = RunLog.open(run)
    log.append(Generation(2, "a", (), log.state.latest))
    losses = [None, 1e38, *[2.0] * 50_000]
    log.append(
        Steps(
            2,
            tuple(
                StepRecord(13 + n, x, x, 1, n % 2, "", eval_loss=x) for n, x in enumerate(losses)
            ),
        )
    )
    samebits.report(run, tmp_path / "report.html")
    assert (tmp_path / "report.html").stat().st_size < 150_000


@pytest.mark.slow
@pytest.mark.parametrize("name", ["chats.json", "chats.html"])
def test_a_report_replaces_an_earlier_one_but_no_other_file_unasked(run, tmp_path, name):
    mine, page = tmp_path / name, tmp_path / "chats.html"
    mine.write_text('{"text": "my only copy"}\n')
    refused = command("report", run, "-o", page)
    assert refused.returncode == 2 and name in refused.stderr and "--overwrite" in refused.stderr
    assert list(tmp_path.glob("chats.*")) == [mine] and "my only copy" in mine.read_text()
    assert command("report", run, "-o", page, "--overwrite").returncode == 0
    again = samebits.report(run, page)
    assert json.loads((tmp_path / "chats.json").read_text())["written"] == again.written


def test_a_report_that_reads_the_checkpoints_says_so(run, tmp_path):
    assert samebits.report(run, tmp_path / "report.html", checkpoints=True).verification.ok
    text = Page(tmp_path / "report.html").text
    assert "Verified" in text and "every byte of 3 checkpoints" in text


def test_a_curve_needs_no_checkpoint(run, tmp_path):
    shutil.rmtree(run / "checkpoints")
    facts = samebits.report(run, tmp_path / "report.html")
    assert facts.verification.ok and len(facts.steps) == 12 and facts.kept == (4, 8, 12)
    assert "No checkpoint was read" in Page(tmp_path / "report.html").text
    assert not samebits.report(run, checkpoints=True).verification.ok


def test_it_has_each_amendments_data(run, tmp_path):
    files = [str(tmp_path / f"{'long' * 20}-{number}.npy") for number in range(2)]
    for seed, file in enumerate(files):
        np.save(file, np.random.default_rng(100 + seed).integers(50, size=4000, dtype=np.uint8))
    amended = samebits.amend(run, {"data.files": files})
    assert amended.changes[0].endswith("...")
    assert command("report", run, cwd=tmp_path).returncode == 0
    fingerprint = RunLog.open(run).spec_after([amended]).data
    for shown in Page(tmp_path / "report.html").text, (tmp_path / "report.json").read_text():
        assert fingerprint in shown and files[-1] in shown
