# A change of stage spared a wrong step its void

**Found by:** the last check of the promises, a model, in storm 10107.

**How it showed:** A machine was barred, but its wrong step 29 was not voided. The step stayed unproven until a recheck mended it.

**Cause:** The machine had been away, and then got another pipeline stage. Later sweeps say nothing of its earlier stage, so its gap lost its name, and its mark was dropped too. A host that lost its seat was treated alike.

A second bug lay beside it. Only the last generation's stages were compared. So a machine that came back in another stage had its old steps cleared by sweeps of the new one.

**Fix:** Every generation's entry records which `nodes` of the graph each machine last computed, as it does its cores. A machine that has lost any is thinned, and its mark is handed on. All of that is now in `cluster/protocol/thinning.py`.
The mark is still dropped at a change of `layout.isa`, since a fault of other kernels says nothing of these.

**Test:** `tests/cluster/protocol/test_moved_stages.py`.

**Cost:** A bar can void more sound steps: those of an earlier stay, until three sweeps have passed in the new stage. A staged job of 0.6.0 recorded no nodes, so its last steps before the upgrade are never cleared.
