# An empty `AWS_PROFILE` was refused

**Found by:** a model, testing the `connectors` part, with `connectors/empty_aws_profile_is_refused`.

**How it showed:** botocore looked for a profile with no name.

**Cause:** Only one of two sessions guarded against that.

**Fix:** One function makes both.

**Test:** `tests/cloud/test_profiles.py`: `test_variables_come_first_and_then_the_profile`.

**Cost:** None.
