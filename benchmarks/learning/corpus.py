"""Build the corpus of the learning runs from the text in Debian 12's packages.

DATA gets `corpus/`, with the token files, and `models/`, with the two published models. It needs
`apt-get`, `dpkg-deb` and the `hf` extra, and installs nothing. The text is the work of the authors
of the packages named below, and each package's `copyright` file has its licence. A newer version
of a package gives other tokens, so compare only runs that share one copy of the corpus.
"""

import gzip
import hashlib
import html
import json
import random
import re
import subprocess
import tarfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import numpy as np
from huggingface_hub import snapshot_download
from tokenizers import ByteLevelBPETokenizer

import samebits

MODELS = {"SmolLM2-135M": "HuggingFaceTB/SmolLM2-135M", "distilgpt2": "distilbert/distilgpt2"}
HTML, DICTIONARY = r"\.html$", r"\.dict\.dz$"
# Which packages, and which of their files.
SOURCES = {
    DICTIONARY: "dict-gcide dict-wn dict-foldoc dict-jargon dict-devil",
    HTML: "anarchism postgresql-doc-15 libboost1.81-doc openjdk-17-doc python-django-doc "
    "python-scipy-doc python-pandas-doc python-sklearn-doc python-sqlalchemy-doc "
    "python-astropy-doc sagemath-doc erlang-doc racket-doc libreoffice-help-en-us gimp-help-en "
    "sqlite3-doc r-doc-html gap-doc maxima-doc octave-doc qtbase5-doc-html nodejs-doc",
    r"/en-US/.*\.html$": "debian-handbook",
    r"^(?!.*/(src|core|translations)/).*\.html$": "rust-doc ghc-doc",
    r"^(?!.*/translations/).*\.(txt|pod|yaml)(\.gz)?$": "linux-doc-6.1 python3.11-doc perl-doc "
    "git-doc cmake-doc llvm-14-doc vim-runtime",
    r"/man\d/.*\.gz$": "manpages-dev freebsd-manpages",
    r"\.(py|pm|rs|go)$": "libpython3.11-stdlib python3-sympy python3-sage perl-modules-5.36 "
    "rust-src golang-1.19-src",
}
# Continued training reads prose alone.
PROSE = {"anarchism", "debian-handbook", "postgresql-doc-15", "sqlite3-doc", "r-doc-html"}
DOCUMENT = 8_000  # characters; longer files are cut between paragraphs
TOKENS = 120_000_000  # kept for training from scratch
SMALL_VOCABULARY = 4096  # of a tokenizer that is trained here, for the task of many steps
SMALL_DOCUMENTS = 40_000  # for that task
HELD_OUT = 2_000_000  # characters, of all the text and of the prose


def text_of(name: str, content: bytes) -> str:
    if name.endswith((".gz", ".dz")):
        content = gzip.decompress(content)
    text = content.decode(errors="ignore").replace("\r", "").replace("\0", "")
    if name.endswith(".html"):
        text = re.sub(r"(?is)<(head|script|style|nav)\b.*?</\1>", "", text)
        text = re.sub(r"(?i)</(p|pre|div|h\d|dd|tr|ul|ol)>", "\n\n", text)
        text = html.unescape(re.sub(r"<[^>]*>", "", text))
    if name.endswith(".dz"):
        text = re.sub(r"\n(?=\S)", "\n\n", text)  # an entry is a paragraph
    return text


def files_of(package: Path, pattern: str) -> Iterator[list[str]]:
    """The paragraphs of each of a package's files that match."""
    command = ["dpkg-deb", "--fsys-tarfile", package]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE) as unpack,
        tarfile.open(fileobj=unpack.stdout, mode="r|") as archive,
    ):
        for member in archive:
            if member.isfile() and re.search(pattern, member.name):
                text = text_of(member.name, archive.extractfile(member).read())
                yield [part.rstrip() for part in re.split(r"\n\s*\n", text) if is_text(part)]


def is_text(paragraph: str) -> bool:
    """False for scraps of menus, tables of numbers and other scripts than Latin."""
    letters = len(paragraph) - len(re.sub("[A-Za-z]+", "", paragraph))
    return letters >= 12 and letters > 0.3 * len(paragraph) and len(paragraph) < 4 * DOCUMENT


def read(package: Path, pattern: str) -> list[list[str]]:
    return list(files_of(package, pattern))


def documents_of(files: list[list[str]], seen: set[bytes]) -> Iterator[str]:
    """Documents of the paragraphs that are not in `seen`, which then has them too."""
    for paragraphs in files:
        document = ""
        for paragraph in paragraphs:
            key = hashlib.blake2b(" ".join(paragraph.split()).encode(), digest_size=8).digest()
            if key not in seen:
                seen.add(key)
                document += paragraph + "\n\n"
            if len(document) >= DOCUMENT:
                yield document.rstrip()
                document = ""
        if len(document) >= 300:
            yield document.rstrip()


def split(documents: list[str]) -> dict[str, list[str]]:
    random.Random(0).shuffle(documents)
    count = size = 0
    while size < HELD_OUT:
        size += len(documents[count])
        count += 1
    return {"train": documents[count:], "held-out": documents[:count]}


def tokenize(documents: list[str], tokenizer: Path, out: Path) -> None:
    with TemporaryDirectory() as scratch:
        lines = Path(scratch, "documents.jsonl")
        with lines.open("w") as file:
            file.writelines(json.dumps({"text": text}) + "\n" for text in documents)
        samebits.prepare([lines], out, tokenizer=str(tokenizer), overwrite=True)


def train_tokenizer(documents: list[str], folder: Path) -> None:
    tokenizer, end = ByteLevelBPETokenizer(), "<|endoftext|>"
    tokenizer.train_from_iterator(documents[::50], SMALL_VOCABULARY, special_tokens=[end])
    folder.mkdir(parents=True, exist_ok=True)
    tokenizer.save(str(folder / "tokenizer.json"))
    (folder / "tokenizer_config.json").write_text(json.dumps({"eos_token": end}))


@click.command(help=__doc__)
@click.argument("data", type=click.Path(file_okay=False, path_type=Path))
@click.option("--packages", type=Path, help="Where the .deb files go. [default: DATA/packages]")
def main(data: Path, packages: Path | None) -> None:
    models, corpus, packages = data / "models", data / "corpus", packages or data / "packages"
    for folder in (corpus, packages):
        folder.mkdir(parents=True, exist_ok=True)
    for name, source in MODELS.items():
        wanted = ["config.json", "tokenizer*.json", "model.safetensors"]
        snapshot_download(source, local_dir=models / name, allow_patterns=wanted)
    patterns = {name: pattern for pattern, names in SOURCES.items() for name in names.split()}
    subprocess.run(["apt-get", "download", *patterns], cwd=packages, check=True)
    archives = [max(packages.glob(f"{name}_*.deb")) for name in patterns]

    everything, prose, seen = [], [], set()
    with ProcessPoolExecutor(6) as pool:
        for name, files in zip(patterns, pool.map(read, archives, patterns.values()), strict=True):
            documents = list(documents_of(files, seen))
            print(f"{name}: {sum(map(len, documents)) / 1e6:.1f}M characters", flush=True)
            everything += documents
            prose += documents if name in PROSE else []
    for part, documents in split(prose).items():
        for name in MODELS:
            tokenize(documents, models / name, corpus / f"{name}-{part}.npy")
    parts = split(everything)
    train_tokenizer(parts["train"], models / "small")
    for part, documents in parts.items():
        tokenize(documents[:SMALL_DOCUMENTS], models / "small", corpus / f"small-{part}.npy")
    for part, documents in parts.items():
        tokenize(documents, models / "SmolLM2-135M", corpus / f"scratch-{part}.npy")
    np.save(corpus / "scratch-train.npy", np.load(corpus / "scratch-train.npy")[:TOKENS])


if __name__ == "__main__":
    main()
