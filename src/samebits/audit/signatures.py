"""Signs a replay's receipt with an OpenSSH Ed25519 key, and checks who signed one."""

from base64 import b64decode, b64encode
from os import PathLike
from typing import Any

import msgspec
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization as ssh
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from samebits.data.downloads import on_disk
from samebits.errors import Refused
from samebits.text import printable
from samebits.userfiles import disk_path, read_text

_MOST_MIB = 1
_NOT_A_KEY = ValueError, TypeError, UnsupportedAlgorithm


def private_key(path: str | PathLike[str]) -> Ed25519PrivateKey:
    try:
        key = ssh.load_ssh_private_key(read_text(disk_path(path), _MOST_MIB).encode(), None)
    except _NOT_A_KEY:
        key = None
    if not isinstance(key, Ed25519PrivateKey):
        raise Refused(
            f"{path} is not a private Ed25519 key without a passphrase. "
            "Make one with: ssh-keygen -t ed25519 -N '' -f KEY"
        )
    return key


def signers_in(path: str | PathLike[str]) -> set[str]:
    """The file has a public key on each line, and may have comments."""
    lines = map(str.strip, read_text(on_disk(path), _MOST_MIB).splitlines())
    try:
        return {_name(_public_key(line)) for line in lines if line and not line.startswith("#")}
    except _NOT_A_KEY:
        raise Refused(f"Each line of {path} must be an Ed25519 key, as in KEY.pub.") from None


def signed(receipt: dict[str, Any], key: Ed25519PrivateKey) -> dict[str, Any]:
    receipt = receipt | {"signer": _name(key.public_key())}
    return receipt | {"signature": b64encode(key.sign(_message(receipt))).decode()}


def require_intact(name: str, receipt: dict[str, Any]) -> None:
    """Refuses a receipt that names a signer, unless the signature is that key's."""
    if receipt.get("signer") is None and receipt.get("signature") is None:
        return
    try:
        signature = b64decode(receipt.get("signature") or "", validate=True)
        _public_key(receipt.get("signer") or "").verify(signature, _message(receipt))
    except (*_NOT_A_KEY, InvalidSignature):
        raise Refused(
            printable(f"{name} doesn't match its signature. Ask its signer for the original.")
        ) from None


def _message(receipt: dict[str, Any]) -> bytes:
    """It has the keys that were written, so a later release's new ones don't spoil it."""
    covered = {key: value for key, value in receipt.items() if key != "signature"}
    return b"samebits receipt\n" + msgspec.json.encode(covered, order="sorted")


def _public_key(line: str) -> Ed25519PublicKey:
    if not isinstance(key := ssh.load_ssh_public_key(line.encode()), Ed25519PublicKey):
        raise ValueError(line)
    return key


def _name(key: Ed25519PublicKey) -> str:
    return key.public_bytes(ssh.Encoding.OpenSSH, ssh.PublicFormat.OpenSSH).decode()
