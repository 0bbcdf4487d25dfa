import mmap
import subprocess
import sys

import pytest

from samebits.system import pages
from samebits.system.pages import HUGE_PAGE

FREES_BUFFERS = """
from samebits.system import pages

def resident():
    return int(open("/proc/self/statm").read().split()[1])

pages.release_freed_buffers()
bytearray(16 << 20)  # as an upload does, which would raise glibc's thresholds
before = resident()
buffers = [bytearray(8 << 20) for _ in range(16)]
del buffers[:-1]
print(resident() - before)
"""


@pytest.mark.parametrize("flags", [mmap.MAP_PRIVATE, mmap.MAP_SHARED])
@pytest.mark.parametrize("nbytes", [0, 1, HUGE_PAGE - 1, HUGE_PAGE, 3 * HUGE_PAGE + 5])
def test_memory_is_zeroed_and_begins_on_the_largest_page_that_it_fills(nbytes, flags):
    memory = pages.zeros(nbytes, flags)
    assert len(memory) == nbytes and memory.flags.writeable and not memory.any()
    assert memory.ctypes.data % (HUGE_PAGE if nbytes >= HUGE_PAGE else mmap.PAGESIZE) == 0


def test_freed_buffers_go_back_to_the_system():
    kept = int(subprocess.check_output([sys.executable, "-c", FREES_BUFFERS]))
    assert kept * mmap.PAGESIZE < 32 << 20
