# A damaged increment keeps the files of later generations

**Found by:** the promise check, in storm 10405. It only took space.

**How it showed:** the manifest of step 74's increment was damaged, and the run was later rewound to step 65. The new increments of steps 65 to 73 were retired, but their files stayed.

**Cause:** without a manifest, `sweep._chain_of` kept every folder from the base's step to the increment's.

**Fix:** it leaves out those of later generations, on which no increment is built.

**Test:** `test_an_increment_without_its_manifest_keeps_no_later_generation_s_files`.

**Cost:** None.
