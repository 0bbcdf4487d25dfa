# A pod's role was taken before the profile

**Found by:** a model, testing the `connectors` part, with `connectors/pods_role_is_taken_before_the_profile`.

**How it showed:** The pod's token went to the store's endpoint.

**Cause:** botocore asks for a web identity before it reads the credentials file.

**Fix:** One function makes every botocore session, with that source after the profile's.

**Test:** `tests/cloud/test_profiles.py`: `test_variables_come_first_and_then_the_profile`.

**Cost:** None.
