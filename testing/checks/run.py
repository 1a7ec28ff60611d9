#!/usr/bin/env python3
"""Runs the scripts that the README's known issues name, which are expected to fail, and a few that must pass.

Run it as root from a checkout's root. Arguments choose bugs, such as C13, or scripts. A bug that its script did
not show is reported and does not fail the run, since some are races.
"""

import argparse
import os
import queue
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

CHECKS = Path(__file__).resolve().parent
LOGS = Path("target/checks")
LONGEST_S = 480
ISSUE = re.compile(r"^\| ([LWCS]\d+) \|.*\| `([\w.]*)` \|$", re.MULTILINE)
UNSOUND = re.compile(r"FAILED control|could not finish|^varve \S+ failed|does not compile|^stopped$", re.MULTILINE)

# Scripts of fixed bugs that only real processes can show. These must pass.
MUST_HOLD: tuple[str, ...] = ("crl_refresh",)
# So must these, but they are slow and their bugs have quick tests, so they run only when they are named.
ON_REQUEST = (
    "member_change_in_outage",
    "remove_in_outage",
    "two_member_commands",
    "revoked_at_once",
    "slow_standby_indexer",
    "function_that_grows",
)


@dataclass(frozen=True)
class Check:
    script: str
    bug: str | None


def is_marked(test: str, bug: str) -> bool:
    mark = re.compile(rf'@ExpectedToFail\(\s*(value = )?"[^":]*\b{bug}\b')
    return any(mark.search(file.read_text()) for file in Path().glob(f"*/*/src/test/**/{test}.java"))


def listed(names: list[str]) -> list[Check]:
    """Returns the scripts to run, and exits if a known issue names a test that does not exist."""
    checks = [Check(f"{name}.py", None) for name in MUST_HOLD + (ON_REQUEST if names else ())]
    for bug, test in ISSUE.findall(Path("README.md").read_text()):
        if (CHECKS / test).is_file():
            checks.append(Check(test, bug))
        elif not is_marked(test, bug):
            sys.exit(f"README.md names no test of {bug} that exists and is marked as expected to fail")
    return [check for check in checks if not names or {check.bug, check.script} & set(names)]


def run(check: Check, cores: list[int]) -> tuple[str, str]:
    """Returns the verdict and the script's last line."""
    log = LOGS / f"{check.script}.log"
    command = ["taskset", "-c", ",".join(map(str, cores)), "timeout", "-k", "30", str(LONGEST_S)]
    with log.open("w") as output:
        code = subprocess.run(
            [*command, CHECKS / check.script], stdin=subprocess.DEVNULL, stdout=output, stderr=output, check=False
        ).returncode
    printed = log.read_text(errors="replace").strip()
    last = (printed.splitlines() or [""])[-1]
    if check.bug is None:
        return "holds" if code == 0 else "FAILS", last
    return "shown" if code == 1 and not UNSOUND.search(printed) else "not shown", last


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*")
    parser.add_argument("--cores", type=int, default=6, help="for each script, out of those this process may use")
    options = parser.parse_args()
    checks = listed(options.names)

    os.environ.setdefault("VARVE_JAVA_OPTS", "-XX:MaxRAM=12g")
    subprocess.run(["bin/varve", "--version"], check=True)  # Builds once, before any script's clock starts.
    LOGS.mkdir(parents=True, exist_ok=True)
    allowed = sorted(os.sched_getaffinity(0))
    lanes: queue.Queue[list[int]] = queue.Queue()
    for lane in range(max(1, len(allowed) // options.cores)):
        lanes.put(allowed[lane * options.cores : (lane + 1) * options.cores])

    def report(check: Check) -> str:
        cores, started = lanes.get(), time.monotonic()
        try:
            verdict, last = run(check, cores)
        finally:
            lanes.put(cores)
        seconds = time.monotonic() - started
        print(f"{verdict:10}{check.bug or '':4} {check.script:36}{seconds:4.0f} s  {last[:140]}", flush=True)
        return verdict

    with ThreadPoolExecutor(lanes.qsize()) as pool:
        verdicts = list(pool.map(report, checks))
    print(f"Known issues: {verdicts.count('shown')} shown, {verdicts.count('not shown')} not shown. See {LOGS}.")
    sys.exit("FAILS" in verdicts)


if __name__ == "__main__":
    main()
