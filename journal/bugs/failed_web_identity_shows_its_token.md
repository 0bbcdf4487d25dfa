# A failed call to STS could show its token, or the keys in its reply

**Found by:** a model that read the code. It has no script.

**How it showed:** Against a server of our own, never a real service. We tried 13 kinds of failure, each with a profile and with the variables. obstore leaves the request's address out by itself.
But a proxy's page that quotes the request showed the web identity's token. With a profile, a reply that was cut short showed the secret key and the session token. A failure's text goes to the log.

**Cause:** The clients' texts were passed on whole, and botocore's quotes any reply that it can't parse. While old versions were being deleted, that error wasn't caught at all.

**Fix:** A reply that botocore can't parse isn't quoted, and the token is cut out of all other texts. The first fix missed a token in an escaped address.

**Test:** `tests/cloud/test_keys_in_errors.py`, and `test_a_failed_exchange_of_a_web_identity_shows_no_token` in `tests/cloud/test_settings.py`.

**Cost:** A proxy's page that botocore can't parse is no longer shown.
