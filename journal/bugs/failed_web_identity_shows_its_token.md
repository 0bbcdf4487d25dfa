# A failed exchange of a web identity could show its token

**Found by:** a model that read the code. It has no script.

**How it showed:** It was not seen on a real service. An error's text with the request's address kept the token in it,
and a failure's text goes to the log.

**Cause:** The client's text was passed on whole.

**Fix:** The token is cut out of it.

**Test:** `tests/cloud/test_settings.py`: `test_a_failed_exchange_of_a_web_identity_shows_no_token`, on a made-up error.

**Cost:** None.
