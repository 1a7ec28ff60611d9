"""What the checks of the Python client, of Java 21 and of extracts share."""

import importlib
import json
import re
import subprocess
import sys
from functools import cache
from pathlib import Path
from types import ModuleType
from typing import Any

from host_support import PROGRAMS, jar, jdk
from varve import Cluster, cli, give_up

CLIENT_SOURCES = Path("clients/python/src").resolve()
JDK_21 = Path.home() / ".varve" / "jdk21"


def python_client() -> ModuleType:
    """Imports the checkout's Python client, whose name is also that of the checks' driver."""
    driver = sys.modules.pop("varve")
    sys.path.insert(0, str(CLIENT_SOURCES))
    try:
        return importlib.import_module("varve")
    finally:
        sys.path.pop(0)
        sys.modules["varve"] = driver


def connect(client: ModuleType, running: Cluster, **options: Any) -> Any:
    urls = [node["url"] for node in running.nodes("peer")]
    return client.connect(urls, token=(running.folder / "token").read_text(), **options)


@cache
def java_command(program: str, folder: Path, home: Path, *flags: str) -> list[str]:
    """Compiles java/PROGRAM.java for Java 21, and returns the command that runs it on a JDK."""
    classes = folder / "classes"
    javac = [jdk() / "bin/javac", "--release", "21", "-proc:none", "-nowarn", "-cp", jar(), "-d", classes]
    done = subprocess.run([*javac, PROGRAMS / f"{program}.java"], capture_output=True, text=True)
    if done.returncode:
        print(done.stderr, file=sys.stderr)
        give_up(f"{program}.java does not compile")
    # The command's own logging, which is no part of the peer, needs Java 25.
    quiet = "-Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider"
    options = ["--enable-native-access=ALL-UNNAMED", "-Xmx1g", quiet, *flags]
    return [str(home / "bin/java"), *options, "-cp", f"{jar()}:{classes}", program]


def duckdb(*statements: str) -> list[list[str | None]]:
    """Runs SQL in the DuckDB that the project's tests use, and gives the last statement's rows as text."""
    jars = sorted((Path.home() / ".m2/repository/org/duckdb/duckdb_jdbc").glob("*/duckdb_jdbc-*.jar"))
    if not jars:
        give_up("Maven has not fetched DuckDB yet: run bin/test once")
    line = [jdk() / "bin/java", "--enable-native-access=ALL-UNNAMED", "-cp", jars[-1], PROGRAMS / "DuckSql.java"]
    done = subprocess.run([*line, *statements], capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"DuckDB failed: {done.stderr[:400]}")
    return [json.loads(row) for row in done.stdout.splitlines()]


def restored_identity(backup: Path, folder: Path) -> str:
    """Restores a backup, and returns the new database's identity."""
    printed = cli("restore", "--from", backup, "--dir", folder).stdout
    return re.findall(r"new database ([0-9a-f-]{36})", printed)[0]
