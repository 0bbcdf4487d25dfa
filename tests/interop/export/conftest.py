from tests.inference.conftest import published, run  # noqa: F401
from tests.interop.export.forked_stock import forked_stock_process, stock_servers  # noqa: F401
