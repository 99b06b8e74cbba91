"""A script reads, replaces and deletes only what is its own."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

STRANGER = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it acts as another user")


@needs_root
def test_a_stranger_who_holds_the_workers_socket_is_not_taken_for_a_worker():
    address = f"logstep-test-{os.urandom(8).hex()}"
    listen = f"""if 1:
        import os, socket
        os.setuid({STRANGER})
        listener = socket.socket(socket.AF_UNIX)
        listener.bind("\\0{address}")
        listener.listen()
        print(flush=True)
        while node := listener.accept()[0]:
            node.send(bytes(4)), node.close()
    """
    with subprocess.Popen([sys.executable, "-c", listen], stdout=subprocess.PIPE) as stranger:
        stranger.stdout.readline()
        step = f"logstep python-step --serial --output=out --module=0 --tasks=1 --workers={address}"
        said = subprocess.run(step.split(), stderr=subprocess.PIPE, text=True).stderr
        stranger.kill()
    assert "another user has taken their socket" in said and not Path("out").exists()
