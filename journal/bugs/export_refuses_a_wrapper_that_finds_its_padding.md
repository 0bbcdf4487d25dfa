# An export is refused if a wrapper finds the padding by its tokens

**Found by:** the tester of the models' fixes. It is a regression.

**How it showed:** A wrapper that makes `position_ids`, or a hybrid's `attention_mask`, from `ids != pad` trains, and its export then says "Your code decides by the data". 0.5.0 exports it rightly.

**Cause:** `own_branch` exempts only attention's masks, and takes the making of any other stock argument for an edit.

**Fix:** A condition is no edit if it runs outside the model's layers, reads no weight, changes no token, and meets the activations only in a library's code.

**Test:** `test_a_wrapper_may_make_a_mask_and_positions_from_its_padding` in `tests/exporting/test_as_loaded.py`.
