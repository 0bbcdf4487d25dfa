from tests.audit.conftest import config, original, run  # noqa: F401
from tests.store.conftest import local, minio, s3_url, store  # noqa: F401
