# A TP degree that didn't divide left hosts out for their memory

**How it showed:** Five hosts with `--tp 2` trained as four, and the fifth was told that its memory was too small.

**Cause:** `placement.choose` went on to smaller lineups after any refusal.

**Fix:** Only `NoMemory` allows a part of a refused lineup. A doubt allows the lineup without the hosts in doubt. Larger lineups, with hosts from quarantine, are still tried. A new job with too small a host is thus refused if the hosts without it don't divide.

**Test:** `test_no_host_is_left_out_to_make_a_degree_divide`.
