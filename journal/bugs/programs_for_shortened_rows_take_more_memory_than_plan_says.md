# Programs for shortened rows outgrew the plan

**Found by:** the tester of `cluster`, a model, with `cluster/programs_for_shortened_rows_take_more_memory_than_plan_says.py`. It is K54.

**How it showed:** 723 MiB, where `plan` said 357.

**Cause:** A rank kept a program for every length.

**Fix:** It makes at most eight, and `plan` counts them. Other lengths take the next longer one, which gives the same bits.

**Test:** `test_a_rank_makes_few_programs_however_many_lengths_it_meets` in `tests/training/test_padding.py`.

**Cost:** Rows of many lengths compute more padding. With the bucket's clients, the 2B model on 16 ranks needs 15.3 GiB to keep all activations, where it needed 14.7.
