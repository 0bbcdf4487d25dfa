"""Which rows of a mixture are scored, and how their documents are cut."""

import numpy as np
import pytest

import samebits
from samebits.data.document_ends import recorded_ends
from samebits.sources import Sources
from tests.history.test_held_out_apart import files, job, tokens  # noqa: F401


def mixture():
    return samebits.Mixture(b=(tokens("b.npy"), 1), c=(tokens("c.npy"), 1))


def test_a_scripts_held_out_mixture_takes_its_sources_in_turn():
    made = job(tokens("a.npy"), held_out=mixture(), held_out_sets={"v": mixture()})
    for held_out in made.held_out, made.held_out_sets["v"]:
        assert [held_out.origin(row) for row in range(3)] == [("b", 0), ("c", 0), ("b", 1)]


@pytest.mark.slow
def test_the_first_rows_that_evaluate_takes_are_of_all_sources():
    samebits.train_reference(job(tokens("a.npy")), "run", until=1)
    both = samebits.evaluate("run", mixture(), rows=2, ranks=1).loss
    each = [samebits.evaluate("run", tokens(f"{x}.npy"), rows=1, ranks=1).loss for x in "bc"]
    assert both == pytest.approx(np.mean(each), rel=1e-6)


def test_a_source_keeps_its_own_way_to_end_documents():
    table = {"documents": 2, "sources": {"web": {}, "chats": {"documents": True}}}
    assert recorded_ends(Sources(data=table)) == [2, True]


def test_an_end_token_may_be_numpys():
    samebits.train_reference(job(tokens("a.npy", documents=np.uint16(97))), "run", until=1)
