#!/usr/bin/env python3
"""Runs one script of this folder, which must pass unless the known issues name it.

Such a script exits with 1 when it shows its bug. It may also pass, since some bugs are races. Any other status
fails the run. With no script, this checks that the known issues and the marked tests agree.
Run it from a checkout's root.
"""

import argparse
import os
import re
import subprocess
import sys
from pathlib import Path

CHECKS = Path(__file__).resolve().parent
KNOWN_ISSUES = Path("README.md")
TIME_LIMIT = ("timeout", "--verbose", "--foreground", "--kill-after=30", "480")
ISSUE = re.compile(r"^\| ([LWCS]\d+) \|.*\|([^|\n]*)\|$", re.MULTILINE)
MARK = re.compile(r'@ExpectedToFail\(\s*(?:value =\s*)?"([LWCS]\d+)')


def marked_bugs() -> set[tuple[str, str]]:
    """Returns each bug that a test class is marked as failing for, with that class."""
    files = Path().glob("*/*/src/test/**/*.java")
    return {(bug, file.stem) for file in files for bug in MARK.findall(file.read_text("utf-8"))}


def is_script(test: str) -> bool:
    return test.endswith(".py") and os.access(CHECKS / test, os.X_OK)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("script", nargs="?", help="such as crl_refresh")
    name = parser.parse_args().script
    rows = ISSUE.findall(KNOWN_ISSUES.read_text())
    issues = [(bug, test.strip(" `")) for bug, tests in rows for test in tests.split(",")]
    if name is None:
        marked = marked_bugs()
        if unlisted := marked - set(issues):
            sys.exit(f"{KNOWN_ISSUES} lacks {sorted(unlisted)}")
        if untested := [bug for bug, test in issues if (bug, test) not in marked and not is_script(test)]:
            sys.exit(f"{KNOWN_ISSUES} names no test that runs and is expected to fail for {', '.join(untested)}")
        return

    os.environ.setdefault("VARVE_JAVA_OPTS", "-XX:MaxRAM=12g")
    script = (CHECKS / name).with_suffix(".py")
    bugs = ", ".join(bug for bug, test in issues if test == script.name)
    if not bugs:
        sys.exit(subprocess.call([*TIME_LIMIT, script]))
    # No time limit here: a script that is cut short could not say whether something worse than its bug happened.
    status = subprocess.call([script])
    if status not in (0, 1):
        sys.exit(f"{script.name} failed in a way that {bugs} does not explain")
    print(f"{bugs} {'showed, as expected' if status else 'did not show this time'}.")


if __name__ == "__main__":
    main()
