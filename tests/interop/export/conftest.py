from tests.inference.conftest import published, run  # noqa: F401
