"""Commands on a bucket are killed or cut off at one request after another, and then run again."""

import json
import re
import signal
import subprocess
from contextlib import ExitStack
from itertools import count

import numpy as np
import pytest

import samebits
from samebits.store import open_store
from tests.promises.paths import BucketPath
from tests.promises.recorder import SAMEBITS
from tests.promises.stores import Bucket

pytestmark = pytest.mark.slow

JOB = """
model = {kind="llama", dim=32, layers=1, heads=2, ffn=64, vocab=257}
data = {kind="zipf", seq=8}
train = {steps=3, batch=2}
"""
AS_LLAMA = "--as-class=transformers.LlamaForCausalLM"


class Place:
    def __init__(self, folder, stack):
        self.folder, self._bucket = folder, Bucket(folder, stack)
        self.url, self._path = self._bucket.url, BucketPath(self._bucket.port, stack)
        self.store = open_store(self.url)

    def files(self, folder):
        return {x: bytes(self.store.read(f"{folder}/{x}")) for x in self.store.files(folder)}

    def run(self, *words, how=None, aim="PUT|POST|DELETE", number=0):
        """The fault comes with that request's answer. Returns the code, or None if none came."""

        def strike(request):
            if re.match(aim, request) and next(requests) == number and how:
                struck.append(request)
                if how == "killed":
                    process.send_signal(signal.SIGKILL)
                return True
            return False

        requests, struck, self._path.loses_answer_to = count(), [], strike
        line = ["env", f"AWS_ENDPOINT_URL={self._path.endpoint}", f"TMPDIR={self.folder}"]
        line += [f"XDG_CACHE_HOME={self.folder}/cache-{number}", *SAMEBITS, *map(str, words)]
        with subprocess.Popen(line, stderr=subprocess.PIPE, text=True) as process:
            error = process.communicate()[1]
        assert "Traceback" not in error
        assert process.returncode in ({"killed": [0, -9], "cut": [0, 75]}.get(how) or [0]), error
        return process.returncode if struck else None

    def makes_at_last(self, words, how, is_whole, marker):
        """What readers look for is there only with all the rest."""
        for number in count():
            line = [str(word).replace("OUT", f"{self.url}/out{number}") for word in words]
            code = self.run(*line, how=how, number=number)
            files = self.files(f"out{number}")
            # A command first tries the place out with an empty object, which it deletes at once.
            probes = {x: b"" for x in files if re.fullmatch(r"\..+\.\d+\.partial", x)}
            assert not probes or (code and number == 0 and len(probes) == 1 and files == probes)
            files = {} if probes else files
            assert is_whole(files) or (code and marker not in files)
            if code:
                self.run(*line, *["--overwrite"] * bool(files))
            assert is_whole(
                {x: y for x, y in self.files(f"out{number}").items() if x not in probes}
            )
            if code is None:
                assert number
                break


@pytest.fixture
def place(tmp_path):
    with ExitStack() as stack:
        yield Place(tmp_path, stack)


@pytest.fixture
def run(place):
    (config := place.folder / "job.toml").write_text(JOB)
    place.run("reference", config, "--run", url := f"{place.url}/run")
    return url


either_way = pytest.mark.parametrize("how", ["killed", "cut"])


@either_way
def test_the_parts_of_prepare_add_up_to_the_whole(place, how):
    for file in range(5):
        rows = ({"ask": "q" * (file + row), "text": "é" * (row * file + 1)} for row in range(9))
        text = "\n".join(map(json.dumps, rows))
        place.store.create(f"text/{file}.jsonl", [text.encode()])
    prepare = "prepare", f"{place.url}/text/*.jsonl", "--prompt-field=ask"
    place.run(*prepare, f"--out={place.folder}/whole.npy")
    for part in 1, 2:
        place.run(*prepare, f"--out={place.folder}/web.npy", f"--part={part}/2")
    for kind in "npy", "mask.npy":
        parts = [np.load(place.folder / f"web-0000{part}-of-00002.{kind}") for part in (1, 2)]
        assert np.concatenate(parts).tobytes() == np.load(place.folder / f"whole.{kind}").tobytes()
    due = {path.name: path.read_bytes() for path in place.folder.glob("web-00002-*")}
    words = *prepare, "--out=OUT/web.npy", "--part=2/2"
    place.makes_at_last(words, how, due.__eq__, "web-00002-of-00002.npy")


@either_way
def test_an_export_is_whole_or_has_no_config(place, run, how):
    place.run("export", run, local := place.folder / "model", AS_LLAMA)
    due = {path.name: path.read_bytes() for path in local.iterdir()}
    place.makes_at_last(["export", run, "OUT", AS_LLAMA], how, due.__eq__, "config.json")


@either_way
def test_a_reports_page_comes_with_its_facts(place, run, how):
    def is_whole(files):
        has_page = files.get("r.html", b"").rstrip().endswith(b"</html>")
        return has_page and json.loads(files["r.json"])["verification"]["head"] == head

    head = samebits.status(run).head
    place.makes_at_last(["report", run, "--out=OUT/r.html"], how, is_whole, "r.html")


@either_way
@pytest.mark.starts_first
def test_a_model_whose_download_was_cut_short_trains_to_the_same_bits(place, run, how):
    def digests(model, number, how=None):
        config, url = place.folder / "tune.toml", place.folder / f"tuned-{number}"
        config.write_text(re.sub("model = .*", f'model = {{pretrained="{model}"}}', JOB))
        code = place.run("reference", config, "--run", url, how=how, aim="GET", number=number)
        place.run("reference", config, "--run", url, number=number)
        return code, [record.digest for record in samebits.committed_steps(url)]

    for out in place.folder / "model", f"{place.url}/model":
        place.run("export", run, out, AS_LLAMA)
    _, due = digests(place.folder / "model", -1)
    for number in count():
        code, found = digests(f"{place.url}/model", number, how)
        assert found == due and len(due) == 3
        if code is None:
            assert number
            break
