"""Short storms on frozen weights and fed rows. Doctored records must fail them."""

import pytest

from tests.promises import caches, check, fed_rows, voids
from tests.promises.feeding import Feeding
from tests.promises.storm import Storm
from tests.promises.test_promises import TIMEOUT, edit_entry, events, missed_by_the_check, put


@pytest.mark.slow
@pytest.mark.starts_first
def test_lora_with_long_steps_keeps_the_promises_while_hosts_come_and_go(tmp_path):
    storm = Storm(tmp_path, 8, "directory", TIMEOUT, "lora")
    storm.conditions, storm.settings["checkpoint.sums"] = ("long_steps", "upload_turns"), True
    record = storm.run(0, ["cut_rewind"])
    assert check.broken_promises(record) == []
    assert missed_by_the_check(record, CACHE_DOCTORS) == []


@pytest.mark.slow
def test_a_feed_whose_rewards_never_repeat_has_one_history(tmp_path):
    record = Feeding(tmp_path, 9, "directory", TIMEOUT).run(0, ["snipe", "rewind"])
    assert check.broken_promises(record) == []
    assert missed_by_the_check(record, FEED_DOCTORS) == []


def edit_calls(**facts):
    return lambda record: [call.update(facts) for call in events(record, "fed")[0]["calls"]]


def sample_from_other_weights(entries):
    entries[0]["records"][0]["metrics"]["train/off_policy"] = 0.5


FROZEN = caches.frozen_weights_are_stored_once
RETURNED = fed_rows.steps_have_the_rows_that_the_function_returned
FINISHED = voids.a_rewind_that_was_cut_short_is_finished
CACHE_DOCTORS = [
    (put("left", {}, shards={}), FROZEN, "not one set"),
    (put("fault", {"name": "frozen"}, saved=1e9), FROZEN, "cost the saved step"),
    (put("fault", {"name": "frozen"}, file="other.shard"), FROZEN, "didn't name"),
    (put("fault", {"name": "rewind"}, entries=1), FINISHED, "was forgotten"),
]
FEED_DOCTORS = [
    (edit_calls(number=-1), RETURNED, "didn't return"),
    (edit_calls(hash=""), RETURNED, "stored rows"),
    (edit_entry("steps", sample_from_other_weights), RETURNED, "other weights"),
    (put("call", {"name": "whole replay"}, code=4), RETURNED, "wasn't replayed"),
    (edit_calls(began=1e9), fed_rows.a_committed_step_is_never_asked_for, "was called"),
]
