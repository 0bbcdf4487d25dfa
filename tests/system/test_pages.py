import mmap

import pytest

from samebits.system import pages
from samebits.system.pages import HUGE_PAGE


@pytest.mark.parametrize("flags", [mmap.MAP_PRIVATE, mmap.MAP_SHARED])
@pytest.mark.parametrize("nbytes", [0, 1, HUGE_PAGE - 1, HUGE_PAGE, 3 * HUGE_PAGE + 5])
def test_memory_is_zeroed_and_begins_on_the_largest_page_that_it_fills(nbytes, flags):
    memory = pages.zeros(nbytes, flags)
    assert len(memory) == nbytes and memory.flags.writeable and not memory.any()
    assert memory.ctypes.data % (HUGE_PAGE if nbytes >= HUGE_PAGE else mmap.PAGESIZE) == 0
