# A script with `rope_parameters` couldn't resume its run of 0.5.0

**Found by:** a model that tested the fixes to imports (`script_of_0_5_0_with_rope_parameters_cannot_resume`).

**How it showed:** It was refused with a flat table for Gemma 3, with a whole table, and with one that had no base.

**Cause:** The merged table is built, or refused, before the run is known.

**Fix:** A whole table replaces the published scaling again. Ignored keys refuse only a new run. If an earlier release began the run, and its recorded table is just what that release made of the script's, the module gets that table and is traced again. The graphs are then compared as always.

Loading the published model again, as for a moved branch, would have left out every wrapper. The module stays changed, since a script that loads the trained weights into it would otherwise save them with the wrong base.

**Review:** The fix's tester found that a script which also casts its module to 16 bits was still refused. The new frequencies are now rounded as the old were.

**Test:** The last four in `tests/models/pytorch/test_accounted_tensors.py`. Five runs that 0.5.0 itself began also resumed and replayed.

**Cost:** Such a resume captures the model twice, and that module can then begin no new run.
