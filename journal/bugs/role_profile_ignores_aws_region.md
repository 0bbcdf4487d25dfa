# A profile with a role ignored `AWS_REGION`

**Found by:** a model, testing the `connectors` part, with `connectors/role_profile_ignores_aws_region`.

**How it showed:** It was refused for lack of a region.

**Cause:** botocore reads only `AWS_DEFAULT_REGION`.

**Fix:** The one function that makes botocore's sessions names both variables.

**Test:** `tests/cloud/test_profiles.py`: `test_variables_come_first_and_then_the_profile`.

**Cost:** None.
