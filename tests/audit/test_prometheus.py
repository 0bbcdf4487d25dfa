import pytest
from click.testing import CliRunner
from prometheus_client.parser import text_string_to_metric_families

import samebits
from samebits.cli import main
from samebits.store.log.entries import Generation
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from tests.audit.runs import lead


def test_each_run_has_its_metrics_and_one_that_cannot_be_read_hides_none(run, original, tmp_path):
    log, lost = RunLog.open(run), tmp_path / 'no "such"\\run'
    hosts = Host("ada", 2, "10.0.0.1:7"), Host("bo", 1, "10.0.0.2:7")
    lead(log)
    log.append(Generation(2, "ada", hosts, log.checkpoint(8), {}, "rank 3 was killed"))
    line = ["status", "--prometheus", *map(str, (run, lost, original))]
    done = CliRunner().invoke(main, line)
    found = {
        (
            sample.name.removeprefix("samebits_"),
            sample.labels.pop("run"),
            *sample.labels.values(),
        ): sample.value
        for family in text_string_to_metric_families(done.stdout)
        for sample in family.samples
    }
    assert done.exit_code == 0 and str(lost) in done.stderr
    assert {key: x for key, x in found.items() if str(lost) in key} == {("up", str(lost)): 0}
    wanted = {
        "up": 1,
        "step": 12,
        "steps": 20,
        "saved_step": 12,
        "hosts": 2,
        "tokens_per_second": 0,
    }
    assert {name: found[name, str(run)] for name in wanted} == wanted
    assert found["condition", str(run), "recovering"] == 1
    assert found["loss", str(original)] == pytest.approx(samebits.status(original).last.loss)
    assert CliRunner().invoke(main, [*line[:-1], "--check"]).exit_code == 75
