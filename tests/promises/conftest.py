from tests.cluster.conftest import run  # noqa: F401
