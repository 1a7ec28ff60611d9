"""What the checks of the Python client, of Java 21 and of extracts share."""

import importlib
import subprocess
import sys
from functools import cache
from pathlib import Path
from types import ModuleType
from typing import Any

from host_support import PROGRAMS, jar, jdk
from varve import Cluster, give_up

CLIENT_SOURCES = Path("clients/python/src").resolve()
JDK_21 = Path.home() / ".varve" / "jdk21"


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


def python_client() -> ModuleType:
    """Imports the checkout's Python client, whose name is also that of the checks' driver."""
    sys.dont_write_bytecode = True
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
