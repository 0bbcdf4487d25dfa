import subprocess
import sys
import uuid

import numpy as np
import pytest

import samebits
from tests import needs
from tests.store.servers import BUCKET, minio  # noqa: F401


@pytest.mark.slow
@pytest.mark.parametrize("ranks", [1, 2])
def test_eval_reads_both_weights_and_tokens_from_a_bucket(minio, monkeypatch, tmp_path, ranks):  # noqa: F811
    minio.use(monkeypatch)
    folder = uuid.uuid4().hex
    client = needs.module("obstore.store").S3Store(BUCKET, client_options={"allow_http": True})
    np.save(tmp_path / "tokens.npy", np.random.default_rng(0).integers(0, 256, 9000, np.uint16))
    client.put(f"{folder}/tokens.npy", (tmp_path / "tokens.npy").read_bytes())
    (tmp_path / "job.toml").write_text(
        'model = {kind = "llama", dim = 32, layers = 1, heads = 2, ffn = 32, vocab = 256}\n'
        f'data = {{files = "s3://{BUCKET}/{folder}/tokens.npy", seq = 16, held_out = 32}}\n'
        "train = {steps = 2, batch = 16}\n"
    )
    run = f"s3://{BUCKET}/{folder}/run"
    samebits.train_reference(tmp_path / "job.toml", run)
    logged = samebits.committed_steps(run)[-1].eval_loss
    line = [sys.executable, "-m", "samebits", "eval", run, f"--ranks={ranks}"]
    assert f"loss {logged:.6f}" in subprocess.check_output(line, text=True, timeout=60)
