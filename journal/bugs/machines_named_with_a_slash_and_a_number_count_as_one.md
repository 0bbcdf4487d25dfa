# `rack/17` and `rack/18` counted as one machine

**Found by:** a model that read the search for older wrong steps, as a lead with no script.

**How it showed:** With such values of `NODE_NAME`, the hosts were taken for parts of a machine `rack`. No search could go further back, and two hosts of one machine could outvote the other.

**Cause:** `train --hosts` names its hosts `NAME/0`, `NAME/1` and so on, and nothing told the two kinds of name apart.

**Fix:** A whole machine with such a name is logged with a last slash. Bars under its old name still hold, and `readmit` takes both.

**Test:** `tests/cluster/test_barred.py`: `test_machines_whose_names_end_in_a_slash_and_a_number_are_apart`.
