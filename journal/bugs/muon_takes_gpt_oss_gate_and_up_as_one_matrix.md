# Muon took gpt-oss's gate and up projections as one matrix

**Found by:** a model that tested the clients (`muon_takes_gpt_oss_gate_and_up_as_one_matrix`), after a lead from one
that tested the arithmetic.

**How it showed:** The gate's update was that of the joint matrix, though the guide says that each is its own.

**Cause:** Their rows take turns, and Muon's matrices were ranges of rows.

**Fix:** An `expert_linear` records how many layers are `interleaved`. The expert's rows still travel together, and
their home orthogonalizes each layer's view of them.

**Test:** `tests/graph/test_roles.py`.

**Cost:** Stored runs keep their graphs, and so the flaw.
