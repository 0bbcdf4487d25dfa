# An export is refused if a wrapper finds the padding by its tokens

**Found by:** the tester of the models' fixes. It is a regression.

**How it showed:** A wrapper that makes `position_ids`, or a hybrid's `attention_mask`, from `ids != pad` trains, and its export then says "Your code decides by the data". 0.5.0 exports it rightly.

**Cause:** `own_branch` exempts only attention's masks, and takes the making of any other stock argument for an edit.

**Fix:** None yet. Exempt what reaches the model only as those arguments.

**Test:** `test_a_wrapper_that_makes_positions_from_its_padding_is_exported`.
