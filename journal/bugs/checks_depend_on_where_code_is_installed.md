# What was checked of a module depended on where its code was installed

**Found by:** the model tester of the fixes to models (`gpt2_is_refused_if_transformers_is_installed_apart_from_torch`,
`own_loss_is_dropped_if_the_users_package_is_installed`).

**How it showed:** With transformers in another `site-packages` than PyTorch, a plain GPT-2 was refused. With the user's package
beside PyTorch, its subclass's own loss was dropped in silence.

**Cause:** All code in PyTorch's `site-packages` counted as a library's, and all other code as the user's.

**Fix:** `origins.py` has two questions. A loss, a patch or a layer is the user's unless it is in PyTorch, transformers or a package
that wraps their layers. The checks for branches on the mode and on tracing, which other libraries' layers would fail, leave out
every installed package. The comparison on real rows still covers those.

**Test:** `tests/models/pytorch/test_installed_code.py`.

**Cost:** A transformers model with another package's layer generates only as far as its training rows.
