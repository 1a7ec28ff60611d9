"""Builds once, and runs the lanes of testing/lanes.txt side by side on the cores that this process may use.

  bin/test                       everything
  bin/test query tx              two modules
  bin/test PullTest              one class
  bin/test 'PullTest#someMethod' one test
  bin/test lint-java console     two lanes

Set VARVE_TEST_ALL=1 to add the lanes that need root and the tools that .ci/run installs.
"""

import argparse
import os
import shutil
import signal
import sys
import textwrap
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import junit
import lanes
from junit import TestClass
from lanes import LOGS, Lane

CLASSES, COMMANDS = "build-classes", "build-commands"
BUILD_CORES = 8
MODULE_CORES = 2
SCRIPT_CORES = 6
SLOWEST_SHOWN = 15


class Row(NamedTuple):
    """A lane as the table gives it: a shell command, or else test classes of one module."""

    name: str
    cores: int
    flags: set[str]
    command: str
    classes: list[TestClass]


def read_table(tree: list[TestClass]) -> list[Row]:
    """Gives each class to the first line that names it, or else to a row for its module.

    A script of testing/checks that no line names gets a row that runs by name.
    """
    lines = [line for line in Path("testing/lanes.txt").read_text().splitlines() if line and line[0] != "#"]
    defaults = [f"{name} {MODULE_CORES} - junit {name}" for name in sorted({each.module.name for each in tree})]
    words_used = {word.removesuffix(";") for line in lines for word in line.split()}
    defaults += [
        f"{script.stem} {SCRIPT_CORES} named,online PATH=~/.varve/sql/bin:$PATH testing/checks/run.py {script.stem}"
        for script in sorted(Path("testing/checks").glob("*.py"))
        if os.access(script, os.X_OK) and script.stem != "run" and script.stem not in words_used
    ]
    rows: list[Row] = []
    for number, line in enumerate(lines + defaults):
        name, cores, flags, command = line.split(maxsplit=3)
        program, *words = command.split()
        classes = []
        if program == "junit":
            taken = {each for row in rows for each in row.classes}
            classes = [
                each
                for each in tree
                if each not in taken and any(each.is_named(word) or word == each.module.name for word in words)
            ]
            if not classes and number >= len(lines):
                continue
            if len({each.module for each in classes}) != 1:
                sys.exit(f"testing/lanes.txt: the lane {name} must name test classes of one module")
        if any(row.name == name for row in rows):
            sys.exit(f"testing/lanes.txt: {name} is also the name of another lane, or of a module")
        rows.append(Row(name, int(cores), set(flags.split(",")), command, classes))
    return rows


def selected_tests(test_class: TestClass, names: list[str]) -> list[str]:
    """Returns the class, or the CLASS#METHOD that the names choose of it."""
    if not names:
        return [] if test_class.by_hand else [test_class.name]
    parts = (name.partition("#") for name in names)
    return [test_class.name + mark + method for name, mark, method in parts if test_class.is_named(name)]


def plan(rows: list[Row], names: list[str], properties: list[str]) -> list[Lane]:
    planned = []
    for row in rows:
        if row.classes:
            tests = [test for each in row.classes for test in selected_tests(each, [] if row.name in names else names)]
            if tests:
                module = row.classes[0].module
                command = junit.command(module, tests, properties, LOGS / row.name)
                planned.append(Lane(row.name, row.cores, command, module, CLASSES, "online" in row.flags))
        elif row.name in names or not names:
            after = None if "early" in row.flags else COMMANDS
            planned.append(Lane(row.name, row.cores, ["bash", "-c", row.command], Path(), after, "online" in row.flags))
    return planned


def with_builds(planned: list[Lane]) -> list[Lane]:
    """Puts first the builds that these lanes wait for."""
    modules = {lane.folder for lane in planned if lane.after == CLASSES}
    builds = [
        Lane(CLASSES, BUILD_CORES, junit.build_command(modules), online=True),
        Lane(COMMANDS, BUILD_CORES, ["sh", "-c", "bin/faults --help && bin/bench --help"], online=True),
    ]
    return [build for build in builds if any(lane.after == build.name for lane in planned)] + planned


def report(planned: list[Lane], expected: list[TestClass]) -> bool:
    """Prints the slowest classes, the failures and the counts. A lane that is a script counts as one test."""
    failures: list[tuple[str, list[str]]] = []
    seconds: Counter[TestClass] = Counter()
    passed = skipped = 0
    for lane in (lane for lane in planned if lane.status is not None):
        results = junit.read_results(LOGS / lane.name)
        for result in results:
            seconds[TestClass(lane.folder, result.class_name)] += result.seconds
            if result.failure:
                lines = result.failure.strip().splitlines()
                own = [line for line in lines if not line.startswith("\tat ") or "dev.varve" in line]
                failures.append((f"{result.class_name}#{result.test}: see {lane.log}", own[:15]))
            elif result.skipped:
                skipped += 1
            else:
                passed += 1
        if lane.status and not any(result.failure for result in results):
            last = lane.log.read_text(errors="replace").splitlines()[-40:]
            failures.append((f"{lane.name} exited with {lane.status}: see {lane.log}", last))
        elif not results and lane.name not in (CLASSES, COMMANDS):
            passed += 1
    if unstarted := [lane.name for lane in planned if lane.status is None]:
        failures.append((f"not started, since the build failed: {' '.join(unstarted)}", []))
    missing = [each for each in expected if each not in seconds]
    failures += [(f"{each.name} is in {each.module}, but has no result", []) for each in missing]

    if seconds:
        print("\nThe slowest classes:")
        for each, spent in seconds.most_common(SLOWEST_SHOWN):
            print(f"{spent:5.0f} s  {each.name}")
    if expected:
        print(f"{len(expected) - len(missing)} of {len(expected)} test classes ran.")
    for title, lines in failures:
        if lines:
            print(f"\n{title}\n" + textwrap.indent("\n".join(line[:400] for line in lines), "    "))
    print()
    for title, _ in failures:
        print(f"FAILED {title}")
    if skipped:
        print(f"Skipped, or failed as a known issue: {skipped}")
    print(f"{passed} passed, {len(failures)} failed")
    return not failures


def main() -> None:
    parser = argparse.ArgumentParser("bin/test", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME", help="a module, a test class, CLASS#METHOD or a lane")
    parser.add_argument(
        "-D", action="append", default=[], metavar="PROPERTY", help="for the tests, such as -Dseeds=100"
    )
    options = parser.parse_intermixed_args()
    names, properties = options.names, [f"-D{each}" for each in options.D]
    sys.stdout.reconfigure(line_buffering=True)
    for stop in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(stop, lambda *_: sys.exit("Stopped."))

    tree = junit.find_classes()
    left_out = {"named"} if os.environ.get("VARVE_TEST_ALL") else {"named", "ci"}
    rows = [row for row in read_table(tree) if names or not row.flags & left_out]
    for name in names:
        if not plan(rows, [name], properties):
            sys.exit(f"No module with tests, test class or lane is named {name}. See bin/test --help.")
    planned = with_builds(plan(rows, names, properties))

    LOGS.mkdir(parents=True, exist_ok=True)
    for lane in planned:
        shutil.rmtree(LOGS / lane.name, ignore_errors=True)
    print(f"Each lane has a log in {LOGS}.")
    began = time.monotonic()
    lanes.run(planned)
    print(f"The run took {time.monotonic() - began:.0f} s.")

    compiled = not any(lane.name == CLASSES and lane.status for lane in planned)
    sys.exit(
        not report(planned, [each for row in rows for each in row.classes if compiled and selected_tests(each, names)])
    )


if __name__ == "__main__":
    main()
