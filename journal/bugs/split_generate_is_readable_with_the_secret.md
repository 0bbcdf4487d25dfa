# A split `generate` could be decrypted with the scratch store's secret

**Found by:** a model tester.

**How it showed:** A listener that had read `cluster/secret` opened every recorded frame between the hosts, with the prompt's embeddings and the logits.

**Cause:** A mesh without keys derived one private key for all ranks from the secret. That was meant for one machine, whose secret is never stored.

**Fix:** Each host makes a key pair, and its ticket has the public half. A mesh has no default for its keys.

**Test:** `tests/inference/test_across_hosts.py`: `test_each_host_of_a_split_model_has_a_key_that_no_store_holds`.

**Cost:** None that matters: one key pair for each group that a host joins.
