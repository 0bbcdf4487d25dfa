# A ViT's folder was refused as `weights`

**Found by:** a model tester of the fixes to models, as a lead with no script.

**How it showed:** With the folder that `save_pretrained` had written, a parameter "has no starting values". 0.3.0 had it too.

**Cause:** transformers saves some models with the names of its earlier releases, and renames them when it loads.

**Fix:** If a file lacks parameters of a transformers model, its tensors are renamed by transformers' own rules. Tensors that
transformers also joins or splits aren't converted.

**Test:** The last of `tests/models/pytorch/test_published.py`.

**Cost:** None.
