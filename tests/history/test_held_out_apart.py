"""Held-out rows are never trained on, however the data was put together."""

import gzip
import struct
from contextlib import nullcontext
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.data.table import named_sets, resolve
from samebits.history import fork as forking

pytestmark = pytest.mark.filterwarnings("ignore:The learning rate jumps")
TINY = {"kind": "llama", "dim": 8, "layers": 1, "heads": 2, "ffn": 8, "vocab": 256}


@pytest.fixture(autouse=True)
def files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for seed, name in enumerate("abc"):
        values = np.random.default_rng(seed).integers(97, 123, 400, np.uint16)
        np.save(f"{name}.npy", values)
        (tmp_path / f"{name}.txt").write_bytes(values.astype("u1").tobytes())


def tokens(files, **keys):
    return samebits.Tokens(files, seq=8, vocab=256, **keys)


def job(data, **keys):
    model = samebits.models.from_table(TINY, ".")[0]
    return samebits.Job(model, data, samebits.Train(8, 2), **keys)


@pytest.mark.parametrize(("kind", "suffix"), [("tokens", "npy"), ("text", "txt")])
@pytest.mark.parametrize(
    ("lists", "apart"),
    [
        (["abb"], False),
        (["bab"], False),
        (["ba", "ac"], False),
        (["aab"], True),
        (["ab", "ac"], True),
    ],
)
def test_rows_are_never_held_out_and_trained_on(tmp_path, kind, suffix, lists, apart):
    tables = [f'kind = "{kind}", files = {[f"{x}.{suffix}" for x in own]}' for own in lists]
    sources = ", ".join(f"sources.s{n} = {{{own}, weight = 1}}" for n, own in enumerate(tables))
    model = ", ".join(f"{key} = {value!r}" for key, value in TINY.items())
    (tmp_path / "job.toml").write_text(
        f"model = {{{model}}}\ntrain = {{steps = 2, batch = 2}}\n"
        f"data = {{seq = 8, held_out = 4, {sources if lists[1:] else tables[0]}}}\n"
    )
    if apart:
        assert samebits.train_reference("job.toml", "run").step == 2
        return
    with pytest.raises(Refused, match=r"held-out rows of .* would be trained on"):
        samebits.train_reference("job.toml", "run")


def test_a_held_out_file_is_found_in_any_training_data():
    np.load("b.npy").astype("<i4").tofile("b.bin")
    with open("b.idx", "wb") as file:
        file.write(struct.pack("<9sQBQQiqqq", b"MMIDIDX\0\0", 1, 4, 1, 2, 400, 0, 0, 1))
    mixture = samebits.Mixture(web=(tokens("[ab].npy"), 3), code=(tokens("c.npy"), 1))
    for data in (mixture, samebits.hold_out(tokens("[bc].npy"), 1)[0]):
        with pytest.raises(Refused, match="among the training files"):
            job(data, held_out=tokens("b.npy"))
    training = resolve({"files": "b.idx", "seq": 8}, Path())
    with pytest.raises(Refused, match="among the training files"):
        named_sets({"v": {"files": "b.bin"}}, training, Path(), 256)


@pytest.mark.parametrize(
    ("name", "dtype"),
    [("x.npy", "uint16"), ("x.npy", "int64"), ("x.npy", "uint8"), ("x.bin", "uint32")],
)
def test_a_fork_knows_trained_tokens_in_any_type(name, dtype):
    values = np.load("b.npy").astype(dtype)
    np.save(name, values) if name == "x.npy" else values.tofile(name)
    samebits.train_reference(job(tokens("[ab].npy")), "run", until=2)
    again = tokens(name, dtype=dtype)
    for new in (job(tokens("c.npy"), held_out=again), job(again)):
        with pytest.raises(Refused, match=r"The run has trained on .*b\.npy"):
            samebits.fork("run", new, "fork")
    assert samebits.fork("run", job(tokens("c.npy")), "fork")[0].step == 2


def test_an_old_forks_ancestors_are_read(monkeypatch):
    first, second = job(tokens("a.npy")), job(tokens("b.npy"))
    samebits.train_reference(first, "first", until=2)
    with monkeypatch.context() as patch:  # as release 0.2.0 forked
        patch.setattr(forking, "checked_sources", lambda *given: given[3].sources)
        patch.setattr(type(second.spec), "after", lambda spec, *_: spec)
        samebits.fork("first", second, "second")
    samebits.train_reference(second, "second", until=4)
    with pytest.raises(Refused, match="--reshuffle"):
        samebits.fork("second", first, "third")


def test_a_copy_of_a_training_file_is_not_held_out():
    np.save("copy.npy", np.load("b.npy"))
    with pytest.raises(Refused, match="held-out"):
        samebits.train_reference(job(tokens("[ab].npy"), held_out=tokens("copy.npy")), "run")


def test_a_file_that_only_begins_alike_is_held_out():
    np.save("alike.npy", np.concatenate([np.load("b.npy")[:100], np.load("c.npy")[100:]]))
    samebits.train_reference(job(tokens("[ab].npy"), held_out=tokens("alike.npy")), "run", until=1)


@pytest.mark.parametrize(("trained", "held"), [("a.txt", "a.txt.gz"), ("a.txt.gz", "a.txt")])
def test_a_text_is_known_when_it_is_compressed(trained, held):
    Path("a.txt.gz").write_bytes(gzip.compress(Path("a.txt").read_bytes()))
    model = ", ".join(f"{key} = {value!r}" for key, value in TINY.items())
    Path("job.toml").write_text(
        f"model = {{{model}}}\ntrain = {{steps = 4, batch = 2}}\n"
        f'data = {{kind = "text", seq = 8, files = "{trained}"}}\n'
    )
    with pytest.raises(Refused, match="is a copy of it"):
        samebits.train_reference("job.toml", "run", overrides={"data.held_out": held})
    samebits.train_reference("job.toml", "run", until=2)
    keys = {"data.files": "b.txt", "data.held_out": held}
    with pytest.raises(Refused, match="has trained on"):
        samebits.fork("run", "job.toml", "fork", overrides=keys)


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("in_memory", [False, True])
def test_the_whole_of_a_split_dataset_is_not_trained_on(in_memory, restart):
    whole = tokens("a.npy").read(np.arange(40)) if in_memory else tokens("a.npy")
    if restart:
        samebits.train_reference(job(whole), "run", until=2)
    with pytest.raises(Refused, match="would be trained on"):
        samebits.train_reference(job(whole, held_out=samebits.hold_out(whole, 4)[1]), "run")


def config(data):
    model = ", ".join(f"{key} = {value!r}" for key, value in TINY.items())
    tables = f"model = {{{model}}}\ntrain = {{steps = 8, batch = 2}}\ndata = {{seq = 8, {data}}}\n"
    Path("job.toml").write_text(tables)
    return "job.toml"


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("held", ["head.npy", "head.txt", "crlf.txt"])
def test_nor_is_a_files_head_or_its_copy_with_other_line_ends(held, restart):
    np.save("head.npy", np.load("b.npy")[:100])
    Path("b.txt").write_bytes(text := Path("b.txt").read_bytes().replace(b"e", b"\n"))
    Path("head.txt").write_bytes(text[:100])
    Path("crlf.txt").write_bytes(text.replace(b"\n", b"\r\n"))
    path = config('files = "[abc].npy"' if "npy" in held else 'kind = "text", files = "[abc].txt"')
    if restart:
        samebits.train_reference(path, "run", until=2)
    with pytest.raises(Refused, match=r"trained on.* \S*/b\.(npy|txt)"):
        samebits.train_reference(path, "run", overrides={"data.held_out": held})


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("held", ["tail.npy", "tail.txt"])
@pytest.mark.parametrize("name", "bc")
def test_nor_is_its_tail(held, name, restart):
    np.save("tail.npy", np.load(f"{name}.npy")[-101:])
    Path("tail.txt").write_bytes(Path(f"{name}.txt").read_bytes()[-101:])
    path = config('files = "[abc].npy"' if "npy" in held else 'kind = "text", files = "[abc].txt"')
    if restart:
        samebits.train_reference(path, "run", until=2)
    with pytest.raises(Refused, match=rf"trained on.* \S*/{name}\.(npy|txt)"):
        samebits.train_reference(path, "run", overrides={"data.held_out": held})


def test_files_are_not_compared_because_they_end_in_padding(monkeypatch):
    for name in "ab":
        np.save(name, np.pad(np.load(f"{name}.npy").reshape(20, 20), [(0, 0), (0, 81)]))
    monkeypatch.delattr("samebits.data.shared_tokens._shared_tokens")
    training, kept = (samebits.Tokens(f"{name}.npy", seq=100, vocab=256) for name in "ab")
    assert samebits.train_reference(job(training, held_out=kept), "run", until=1).step == 1


def test_unless_that_tail_is_split_off():
    np.save("tail.npy", np.load("a.npy")[-101:])
    training, _ = samebits.hold_out(tokens("a.npy"), 12)
    samebits.train_reference(job(training, held_out=tokens("tail.npy")), "run", until=1)


@pytest.mark.parametrize(("licence", "counts"), [(49, False), (100, True)])
def test_token_files_share_too_much_only_from_an_eighth_of_their_length(licence, counts):
    np.save("b.npy", np.concatenate([np.load("a.npy")[:licence], np.load("b.npy")[licence:]]))
    samebits.train_reference(job(tokens("a.npy")), "run", until=1)
    with pytest.raises(Refused, match="has trained on") if counts else nullcontext():
        samebits.fork("run", job(tokens("b.npy")), "fork")


def test_a_small_part_of_a_set_counts_only_if_both_its_ends_are_known():
    first, second = np.load("a.npy"), np.load("b.npy")
    np.save("b", np.concatenate([first[:200], second[200:]]))
    np.save("c", np.random.default_rng(9).integers(256, size=9000, dtype=np.uint16))
    np.save("copy", first)
    samebits.train_reference(job(tokens("a.npy")), "run", until=1)
    with pytest.raises(Refused, match="has trained on"):
        samebits.fork("run", job(tokens("c*.npy")), "fork")
    samebits.fork("run", job(tokens("a.npy"), held_out=tokens("[bc].npy")), "fork")


def test_but_many_short_files_are_no_small_part():
    for seed in range(10):
        values = np.random.default_rng(seed).integers(256, size=400, dtype=np.uint16)
        np.save(f"whole{seed}", values), np.save(f"cut{seed}", values[:-10])
    samebits.train_reference(job(tokens("whole*.npy")), "run", until=1)
    with pytest.raises(Refused, match="has trained on"):
        samebits.fork("run", job(tokens("a.npy"), held_out=tokens("cut*.npy")), "fork")


@pytest.mark.slow
def test_a_set_that_the_hosts_no_longer_hold_out_may_be_trained_on():
    path = config('sources.a = {files = "a.npy", weight = 1}')
    samebits.train_reference(path, "run", until=2, overrides={"held_out.v.files": "b.npy"})
    source = {"data.sources.b.files": "b.npy", "data.sources.b.weight": 1}
    with pytest.raises(Refused, match="among the training files"):
        samebits.amend("run", source)
    samebits.train_reference(path, "run", until=4, overrides={"held_out.v.files": "c.npy"})
    samebits.amend("run", source)
    assert samebits.train_reference(None, "run").step == 8
    assert not samebits.evaluate("run", ranks=1).sets["v"].data.endswith("began")


@pytest.mark.parametrize("held_out", ["4", '"c.npy"'])
def test_an_amendment_makes_a_runs_data_one_source_of_a_mixture(held_out):
    samebits.train_reference(config(f'files = "a.npy", held_out = {held_out}'), "run", until=2)
    old = {"data.sources.a.files": "a.npy", "data.sources.a.weight": 1}
    new = {"data.sources.b.files": "b.npy", "data.sources.b.weight": 1}
    with pytest.raises(Refused, match="must be one of the sources"):
        samebits.amend("run", new)
    samebits.amend("run", old | new)
    samebits.train_reference("job.toml", "run", until=4)
    samebits.train_reference(None, "run")
    sources = ", ".join(f'sources.{x} = {{files = "{x}.npy", weight = 1}}' for x in "ab")
    mixture = config(f"held_out = {held_out}, {sources}")
    samebits.fork("run", mixture, "fork", step=2)
    samebits.train_reference(mixture, "fork")
    run, fork = (list(samebits.committed_steps(each))[-1] for each in ("run", "fork"))
    assert (run.digest, run.eval_loss) == (fork.digest, fork.eval_loss)


@pytest.mark.parametrize("in_memory", [False, True])
def test_a_fork_knows_the_trained_rows_of_a_three_way_split(in_memory):
    whole = tokens("a.npy").read(np.arange(40)) if in_memory else tokens("a.npy")
    rest, test = samebits.hold_out(whole, 4)
    training, validation = samebits.hold_out(rest, 4)
    samebits.train_reference(job(training, held_out=validation), "run", until=2)
    fewer, more = samebits.hold_out(whole, 20)
    for data in (fewer, tokens("c.npy")):
        with pytest.raises(Refused, match="has trained on"):
            samebits.fork("run", job(data, held_out=more), "fork", reshuffle=True)
    samebits.fork("run", job(training, held_out=test), "fork")


def masked_config():
    Path("v2").mkdir()
    for number, name in enumerate(["a", "b", "c", "v2/a"]):
        np.save(f"{name}.npy", np.random.default_rng(number).integers(0, 256, 400))
        np.save(f"{name}.mask.npy", np.arange(400) % 5 != number)
    return config('files="a.npy", mask="a.mask.npy", held_out="b.npy", held_out_mask="b.mask.npy"')


def test_tokens_in_another_folder_do_not_keep_their_namesakes_mask():
    path, keys = masked_config(), {"data.files": "v2/a.npy"}
    with pytest.raises(Refused, match="belongs to other tokens"):
        samebits.train_reference(path, "run", overrides=keys)
    Path("link").symlink_to("v2")
    samebits.train_reference(
        path, "run", until=1, overrides=keys | {"data.mask": "link/a.mask.npy"}
    )


@pytest.mark.parametrize("with_config", [True, False])
def test_the_held_out_files_of_a_restart_are_checked_as_a_new_runs(with_config):
    samebits.train_reference(path := masked_config(), "run", until=2)
    path, keys = path if with_config else None, {"data.held_out": "c.npy"}
    with pytest.raises(Refused, match="belongs to other tokens"):
        samebits.train_reference(path, "run", overrides=keys)
    np.save("c.documents.npy", np.arange(400) % 7 == 0)
    with pytest.raises(Refused, match="holds packed documents"):
        samebits.train_reference(path, "run", overrides=keys | {"data.held_out_mask": "c.mask.npy"})


@pytest.mark.parametrize("restart", [False, True])
def test_a_fork_onto_other_files_may_keep_its_parents_held_out_rows(restart):
    training, kept = samebits.hold_out(tokens("a.npy"), 4)
    samebits.train_reference(job(training, held_out=kept), "run", until=2)
    if restart:
        samebits.fork("run", job(tokens("c.npy")), "fork")

    def go_on(held_out):
        made = job(tokens("c.npy"), held_out=held_out)
        return (
            samebits.train_reference(made, "fork")
            if restart
            else samebits.fork("run", made, "fork")
        )

    for trained in (samebits.hold_out(tokens("a.npy"), 5)[1], training):
        with pytest.raises(Refused, match="has trained on"):
            go_on(trained)
    go_on(kept)


def test_short_texts_under_one_licence_are_other_data():
    licence = "".join(f"Clause {number}.\n" for number in range(99))
    for name in "abc":
        Path(f"{name}.txt").write_text(licence + Path(f"{name}.txt").read_text())
    samebits.train_reference(path := config('kind = "text", files = "a.txt"'), "run", until=1)
    keys = {"data.held_out": "b.txt"}
    samebits.train_reference(path, "run", until=2, overrides=keys)
    samebits.fork("run", path, "fork", overrides=keys | {"data.files": "c.txt"})


@pytest.mark.parametrize("suffix", ["npy", "txt"])
@pytest.mark.parametrize("key", ["data.held_out", "held_out.v.files"])
def test_a_first_config_does_not_hold_out_what_an_amendment_trains_on(key, suffix):
    kind = {"npy": "tokens", "txt": "text"}[suffix]
    path = config(f'kind = "{kind}", files = "a.{suffix}"')
    first = {key: f"b.{suffix}"} | ({} if key == "data.held_out" else {"held_out.v.kind": kind})
    later = first | {key: f"c.{suffix}"}
    samebits.train_reference(path, "run", until=1, overrides=first)
    samebits.train_reference(path, "run", until=2, overrides=later)
    samebits.amend("run", {"data.files": f"b.{suffix}"})
    with pytest.raises(Refused, match="among the training files"):
        samebits.train_reference(path, "run", overrides=first)
    samebits.train_reference(path, "run", overrides=later)


def test_a_fork_knows_that_its_parent_trained_on_the_second_part_of_a_split():
    first, second = samebits.hold_out(whole := tokens("a.npy").read(np.arange(40)), 30)
    samebits.train_reference(job(second), "run", until=2)
    with pytest.raises(Refused, match="has trained on"):
        samebits.fork("run", job(tokens("c.npy"), held_out=whole), "fork")
    samebits.fork("run", job(tokens("c.npy"), held_out=first), "fork")


def test_an_amendment_may_bring_files_that_have_no_mask():
    samebits.train_reference(masked_config(), "run", until=2)
    np.save("plain.npy", np.arange(300) % 256)
    samebits.amend("run", ["data.files=plain.npy", "data.mask=[]"])
    samebits.train_reference(None, "run", until=3)
    assert samebits.committed_steps("run")[-1].tokens == 16


@pytest.mark.parametrize(
    ("bare", "held_out"), [("a", '"[cd].txt"'), ("d", '"[cd].txt"'), ("a", "40")]
)
def test_a_file_of_only_the_licence_bars_no_other(bare, held_out):
    licence = "".join(f"Clause {number}.\n" for number in range(12))
    for number, name in enumerate("abcd"):
        text = np.random.default_rng(number).integers(97, 123, 200, np.uint8).tobytes().decode()
        Path(f"{name}.txt").write_text(licence + text * (name != bare))
    files = "[ab].txt" if "txt" in held_out else "[abcd].txt"
    path = config(f'kind = "text", files = "{files}", held_out = {held_out}')
    samebits.train_reference(path, "run", until=1)


def test_the_last_rows_of_token_files_are_known_if_they_were_the_trained_part():
    samebits.train_reference(job(samebits.hold_out(tokens("a.npy"), 12)[1]), "run", until=2)
    kept = samebits.hold_out(tokens("a.npy"), 6)[1]
    with pytest.raises(Refused, match="has trained on"):
        samebits.fork("run", job(tokens("c.npy"), held_out=kept), "fork")


def test_a_restart_may_unset_a_mixtures_held_out_mask():
    masked_config()
    np.save("plain.npy", np.arange(300) % 256)
    source = 'sources.a = {files = "a.npy", mask = "a.mask.npy", weight = 1}'
    path = config(f'held_out = "b.npy", held_out_mask = "b.mask.npy", {source}')
    samebits.train_reference(path, "run", until=2)
    keys = ["data.held_out=plain.npy", "data.held_out_mask=[]"]
    assert samebits.train_reference(None, "run", overrides=keys).step == 8


@pytest.mark.parametrize("when", ["start", "restart", "fork"])
def test_the_whole_of_split_arrays_is_not_held_out(when):
    training, _ = samebits.hold_out(whole := tokens("a.npy").read(np.arange(40)), 4)
    if when != "start":
        samebits.train_reference(job(training), "run", until=2)
    with pytest.raises(Refused, match="would be trained on"):
        if when == "fork":
            samebits.fork("run", job(training, held_out=whole), "fork")
        samebits.train_reference(job(training, held_out=whole), "run")


def test_a_script_may_score_the_very_part_that_it_trains_on():
    training, _ = samebits.hold_out(tokens("a.npy").read(np.arange(40)), 4)
    samebits.train_reference(job(training, held_out_sets={"seen": training}), "run", until=1)


def test_but_not_a_part_that_is_one_source_of_its_mixture():
    training, kept = samebits.hold_out(tokens("a.npy").read(np.arange(40)), 4)
    data = samebits.Mixture(a=(training, 1), b=(kept, 1))
    with pytest.raises(Refused, match="would be trained on"):
        samebits.train_reference(job(data, held_out=kept), "run", until=1)


def test_nor_whole_arrays_that_are_one():
    training, kept = (tokens(file).read(np.arange(40)) for file in ("a.npy", "b.npy"))
    data = samebits.Mixture(a=(training, 1), b=(kept, 1))
    with pytest.raises(Refused, match="would be trained on"):
        samebits.train_reference(job(data, held_out=kept), "run", until=1)
    samebits.train_reference(job(data, held_out=data, held_out_sets={"b": kept}), "run", until=1)


def test_a_mixture_may_score_a_sources_training_part_or_one_with_no_weight():
    training, kept = samebits.hold_out(tokens("a.npy").read(np.arange(40)), 4)
    other = tokens("b.npy").read(np.arange(40))
    data = samebits.Mixture(a=(training, 1), b=(other, 1), c=(kept, 0))
    made = job(data, held_out=kept, held_out_sets={"a": training})
    samebits.train_reference(made, "run", until=1)
