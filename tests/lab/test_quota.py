import asyncio
import subprocess
import sys
import time
from types import SimpleNamespace

import psutil
import pytest

from wakemap.lab.bench import quota

BUSY = """
import hashlib, threading
def work():
    while True:
        hashlib.sha256(bytes(1 << 20))
threading.Thread(target=work).start()
print(flush=True)
work()
"""


@pytest.mark.long
def test_a_busy_process_of_two_threads_gets_no_more_than_its_share_and_is_let_go():
    link = SimpleNamespace(ready=lambda: asyncio.sleep(0, time.monotonic()))
    with subprocess.Popen([sys.executable, "-c", BUSY], stdout=subprocess.PIPE) as busy:
        try:
            busy.stdout.readline()
            process, began_s = psutil.Process(busy.pid), time.monotonic()
            before_s = sum(process.cpu_times()[:2])
            asyncio.run(quota.hold(link, [busy.pid], 0.2, 5))
            used_s = sum(process.cpu_times()[:2]) - before_s
            assert 0 < used_s < 0.25 * (time.monotonic() - began_s)
            assert process.status() != psutil.STATUS_STOPPED
        finally:
            busy.kill()
