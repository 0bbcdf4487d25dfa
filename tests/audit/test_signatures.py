"""Signed receipts, and what a report accepts of them."""

import json

import msgspec
import pytest
from cryptography.hazmat.primitives import serialization as ssh
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from msgspec.structs import replace

import samebits
from samebits import Refused
from tests.audit.runs import command, rewrite, with_step


def key_pair(path, key=None):
    """The two files that `ssh-keygen -f path` writes."""
    key = key or ed25519.Ed25519PrivateKey.generate()
    form = ssh.Encoding.PEM, ssh.PrivateFormat.OpenSSH, ssh.NoEncryption()
    path.write_bytes(key.private_bytes(*form))
    public = key.public_key().public_bytes(ssh.Encoding.OpenSSH, ssh.PublicFormat.OpenSSH)
    path.with_suffix(".pub").write_bytes(public + b" someone@somewhere\n")
    return path, path.with_suffix(".pub")


@pytest.fixture
def signed(run, tmp_path):
    """A receipt, and the file of the public key that signed it."""
    private, public = key_pair(tmp_path / "ada")
    return samebits.replay(run, last=2, plain=True, sign=private), public


def test_a_receipt_passes_with_its_signers_key_however_both_were_saved(run, signed, tmp_path):
    receipt, public = signed
    file, signers, page = tmp_path / "r.json", tmp_path / "signers", tmp_path / "page.html"
    reordered = json.dumps(msgspec.to_builtins(receipt), indent=1, sort_keys=True)
    file.write_text(reordered, encoding="utf-8-sig", newline="\r\n")
    others = key_pair(tmp_path / "bo")[1].read_text()
    signers.write_text(f"# Auditors\n{others}\n {public.read_text()}", "utf-8-sig", newline="\r\n")
    audits = samebits.report(run, page, receipts=[receipt, file], signers=signers).audits
    assert [(span.first, span.last) for span in audits.recomputed] == [(1, 2)]
    assert public.read_text().startswith(receipt.signer)
    assert page.read_text().count(f"signed by {receipt.signer}") == 2


def test_a_change_to_any_key_of_a_signed_receipt_is_refused(run, signed, tmp_path):
    receipt, other = signed[0], key_pair(tmp_path / "bo")[1].read_text()
    longer = [replace(receipt.steps[0], last=12)]
    changes = {"steps": longer, "time": 1, "plain": False, "signer": other, "more": 1}
    for key, value in (*changes.items(), ("signature", None), ("signature", "?"), ("signer", None)):
        changed = msgspec.to_builtins(receipt) | {key: value}
        (tmp_path / "r.json").write_bytes(msgspec.json.encode(changed))
        with pytest.raises(Refused, match="doesn't match its signature"):
            samebits.report(run, receipts=[tmp_path / "r.json"])
    with pytest.raises(Refused, match="doesn't match its signature"):
        samebits.report(run, receipts=[replace(receipt, equal=12)])


def test_signers_refuse_a_stranger_and_no_signature_before_a_page_is_written(run, signed, tmp_path):
    receipt, public = signed
    page, empty = tmp_path / "page.html", tmp_path / "empty"
    empty.touch()
    for given, signers, problem in (
        ([receipt], key_pair(tmp_path / "bo")[1], "not signed by a key in"),
        ([receipt], empty, "not signed by a key in"),
        ([replace(receipt, signer=None, signature=None)], public, "not signed by a key in"),
        ([receipt], tmp_path / "ada", "must be an Ed25519 key"),
        ([], public, "none was given"),
    ):
        with pytest.raises(Refused, match=problem):
            samebits.report(run, page, receipts=given, signers=signers)
    assert not page.exists()


def test_a_key_that_cannot_sign_is_refused_before_any_step(run, tmp_path):
    for path in key_pair(tmp_path / "other", ec.generate_private_key(ec.SECP256R1())):
        with pytest.raises(Refused, match="ssh-keygen -t ed25519"):
            samebits.replay(run, sign=path, on_step=pytest.fail)


@pytest.mark.slow
def test_the_commands_sign_and_check_a_receipt_that_disputes_the_run(run, tmp_path):
    private, public = key_pair(tmp_path / "ada")
    rewrite(run, with_step(2, loss=1.0))
    assert "--json" in command("replay", run, "--sign", private).stderr
    done = command("replay", run, "--plain", "--sign", private, "--json")
    (tmp_path / "r.json").write_text(done.stdout)
    checked = command("report", run, "r.json", "--signers", public, cwd=tmp_path)
    assert (done.returncode, checked.returncode) == (4, 4) and "disputes" in checked.stderr
