"""The guide's commands, on MinIO and two local hosts, with a smaller model and job."""

import json
import os

import pytest

import samebits
from samebits.store import open_store
from tests import jobs, needs
from tests.models import folders
from tests.store.servers import minio, s3_url  # noqa: F401
from tests.test_docs import blocks, run

# Leaves of 32 tokens would be too quick for the fleet's step.
SITE = """from samebits.fleet import choice
choice.SLOW_LEAF_FLOPS = choice.FLOPS_A_VALUE = 0
choice.TINY_VALUES = float("inf")
"""
SMALLER = {"seq": 32, "steps": 3, "batch": 2, "warmup": 1, "decay": 1, "keep_every": 2}


def replaced(text, old, new):
    assert old in text
    return text.replace(old, new)


@pytest.mark.slow
@pytest.mark.starts_first
def test_the_guide_leads_from_text_to_a_signed_replay_and_an_export(tmp_path, s3_url, monkeypatch):  # noqa: F811
    needs.program("ssh-keygen")
    folders.stand_in(tmp_path / "HuggingFaceTB/SmolLM2-135M")
    (tmp_path / "sitecustomize.py").write_text(SITE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    bucket = s3_url.removesuffix("/run")
    for name in "train-1", "train-2", "held-out":
        lines = (json.dumps({"text": f"Line {n} of {name} is short."}) + "\n" for n in range(20))
        open_store(bucket).replace(f"text/{name}.jsonl", "".join(lines).encode())

    prepare, init, plan, join, *rest = blocks(jobs.ROOT / "docs/guides/spot-fleet.md", "sh")
    edits = "".join(f"s/^{key} = [0-9]*/{key} = {value}/;" for key, value in SMALLER.items())
    edit = f"sed -i '{edits} s|s3://[a-z-]*|{bucket}|' job.toml"
    # There is no cloud here, and one host could finish before the other has started.
    host = replaced(join.strip(), "--notices aws", "--address 127.0.0.1 --ranks 1 --min-hosts 2")
    hosts = f"{host} >other.txt & {host}; wait $!"
    script = "\n".join([prepare, init, edit, plan, hosts, *rest])
    shown = run(tmp_path, "bash", "-euc", replaced(script, "s3://my-bucket", bucket))

    assert "on the fleet's step" in shown and "doesn't take" not in shown
    assert "Steps that no receipt covers: none" in shown and "ok: model holds step 3" in shown
    assert len(samebits.status(f"{bucket}/runs/first").current.hosts) == 2
    assert "signed by ssh-ed25519" in (tmp_path / "report.html").read_text()
    assert "samebits_step{" in (tmp_path / "samebits.prom").read_text()
    assert any((tmp_path / "board").glob("*tfevents*"))
