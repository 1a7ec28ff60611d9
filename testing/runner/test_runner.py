"""Tests the runner of lanes, and the rule that each known issue has a test."""

import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

RUNNER = Path(__file__).resolve().parent
ONE_LANE = """
import signal, sys, lanes
signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
lanes.LOGS.mkdir(parents=True)
lanes.run([lanes.Lane("one", 1, ["sh", "-c", sys.argv[1]], online=True)])
"""
# As `varve up` starts a node: in a session of its own.
DETACHED = "setsid sh -c 'echo $$ >next && mv next pid && exec sleep 600' & until [ -f pid ]; do sleep 0.1; done"


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class InFolder(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))


class LanesTest(InFolder):
    def start(self, command: str) -> tuple[subprocess.Popen[bytes], int]:
        """Gives the runner, and the process that its lane detached."""
        line = [sys.executable, "-c", ONE_LANE, command]
        runner = subprocess.Popen(line, cwd=self.folder, env=os.environ | {"PYTHONPATH": str(RUNNER)})
        self.addCleanup(runner.kill)
        deadline = time.monotonic() + 60
        while not (self.folder / "pid").exists() and time.monotonic() < deadline:
            time.sleep(0.05)
        return runner, int((self.folder / "pid").read_text())

    def assert_ends(self, pid: int) -> None:
        deadline = time.monotonic() + 10
        while is_running(pid):
            if time.monotonic() > deadline:
                os.kill(pid, signal.SIGKILL)
                self.fail("the lane's process outlived the run")
            time.sleep(0.05)

    def test_an_interrupted_run_leaves_nothing_running(self) -> None:
        runner, pid = self.start(f"{DETACHED}; sleep 600")
        self.assertTrue(is_running(pid))
        runner.terminate()
        runner.wait(60)
        self.assert_ends(pid)

    def test_a_lane_that_fails_leaves_nothing_running(self) -> None:
        runner, pid = self.start(f"{DETACHED}; false")
        runner.wait(60)
        self.assert_ends(pid)


class KnownIssuesTest(InFolder):
    def passes(self, test: str) -> bool:
        (self.folder / "README.md").write_text(f"| C1 | Writes stop. | {test} |\n")
        return not subprocess.run([RUNNER.parent / "checks/run.py"], cwd=self.folder, capture_output=True).returncode

    def test_a_row_with_a_script_passes(self) -> None:
        self.assertTrue(self.passes("`commits_stop.py`, `cold_relays.py`"))

    def test_a_row_without_a_test_fails(self) -> None:
        for test in ("", "[None](journal/bugs)", "`gone.py`", "`UnmarkedTest`", "`commits_stop.py`, `gone.py`"):
            with self.subTest(test):
                self.assertFalse(self.passes(test))
