"""A cluster of one node of each kind, SQL through psql, and a PostgreSQL of the check's own."""

import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from host_support import jar, jdk, scratch
from http_support import post, write
from varve import Cluster, Peer, attribute, cluster, give_up

PG_BIN = Path(os.environ.get("PG_BIN", "/usr/lib/postgresql/15/bin"))
PROGRAMS = Path(__file__).resolve().parent / "java"


@contextlib.contextmanager
def small(*flags: object) -> Iterator[tuple[Cluster, Peer]]:
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1, *flags) as running:
        yield running, running.peers()[0]


def saved(peer: Peer, data: list[Any]) -> dict[str, Any]:
    reply = write(peer, data)
    if reply.status != 200:
        raise RuntimeError(f"a write of the set-up gave {reply}")
    return reply.body


def rows(peer: Peer, query: str, *args: Any) -> Any:
    reply = post(peer, "query", query=query, args=list(args), sync=True)
    if reply.status != 200:
        raise RuntimeError(f"{query} gave {reply}")
    return reply.result


def psql(port: int, sql: str, password: str = "", database: str = "varve", timeout_s: float = 60):
    line = ["psql", "-X", "-At", "-h", "127.0.0.1", "-p", str(port), "-U", "varve", database, "-c", sql]
    environment = os.environ | {"PGPASSWORD": password}
    return subprocess.run(line, env=environment, capture_output=True, text=True, timeout=timeout_s)


def sql_port(running: Cluster) -> int:
    return int(str(running.nodes("peer")[0]["sql"]).rpartition(":")[2].split("/")[0])


def admin_token(running: Cluster) -> str:
    return (running.folder / "token").read_text().strip()


class Postgres:
    def __init__(self, folder: Path, port: int) -> None:
        self.folder, self.port = folder, port
        self.url = f"jdbc:postgresql://127.0.0.1:{port}/postgres?user=varve"

    def tool(self, name: str, *args: str) -> None:
        # The folder is its working directory, since that user may not be let through those above it.
        user = {"user": "nobody", "group": "nogroup"} if os.geteuid() == 0 else {}
        subprocess.run([PG_BIN / name, *args], cwd=self.folder, check=True, stdout=subprocess.DEVNULL, **user)

    def sql(self, text: str) -> str:
        done = psql(self.port, text, database="postgres")
        if done.returncode:
            raise RuntimeError(done.stderr)
        return done.stdout

    def dump(self) -> str:
        line = [
            PG_BIN / "pg_dump",
            "-h",
            "127.0.0.1",
            "-p",
            str(self.port),
            "-U",
            "varve",
            "-n",
            "varve_seal",
            "postgres",
        ]
        return subprocess.run(line, check=True, capture_output=True, text=True).stdout

    def restore(self, dump: str) -> None:
        self.sql("DROP SCHEMA varve_seal CASCADE")
        line = [
            "psql",
            "-X",
            "-q",
            "-v",
            "ON_ERROR_STOP=1",
            "-h",
            "127.0.0.1",
            "-p",
            str(self.port),
            "-U",
            "varve",
            "postgres",
        ]
        subprocess.run(line, input=dump, check=True, capture_output=True, text=True)


@contextlib.contextmanager
def postgres() -> Iterator[Postgres]:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    server = Postgres(Path(tempfile.mkdtemp(prefix="varve-pg-")), port)
    if os.geteuid() == 0:
        shutil.chown(server.folder, "nobody")
    try:
        server.tool("initdb", "-D", "data", "--auth", "trust", "--username", "varve", "--encoding", "UTF8", "--no-sync")
        options = f"-h 127.0.0.1 -p {port} -k '' -c wal_recycle=off -c log_parameter_max_length=0"
        server.tool("pg_ctl", "-D", "data", "start", "--log", "log", "--options", options)
        try:
            yield server
        finally:
            server.tool("pg_ctl", "-D", "data", "stop", "-m", "immediate")
    finally:
        shutil.rmtree(server.folder, ignore_errors=True)


class Application:
    """A Java program of java/, which answers each line that it is sent with one that starts with '> '."""

    def __init__(self, program: str, work: Path, *args: object, before: tuple[str, ...] = ()) -> None:
        classes = work / "classes"
        done = subprocess.run(
            [jdk() / "bin/javac", "-proc:none", "-cp", jar(), "-d", classes, PROGRAMS / f"{program}.java"],
            capture_output=True, text=True,
        )  # fmt: skip
        if done.returncode:
            give_up(f"{program} does not compile: {done.stderr[-600:]}")
        line = [
            *before,
            jdk() / "bin/java",
            "--enable-native-access=ALL-UNNAMED",
            "-Xmx600m",
            "-XX:TieredStopAtLevel=1",
        ]
        self.log = work / f"{program}.log"
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(
                [*line, "-cp", f"{jar()}:{classes}", program, *map(str, args)],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True,
            )  # fmt: skip

    def __enter__(self) -> "Application":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def ask(self, *words: object) -> str:
        print(*words, file=self.process.stdin, flush=True)
        for line in self.process.stdout:
            if line.startswith("> "):
                return line[2:].strip()
        raise RuntimeError(f"the application has ended: {self.log.read_text()[-600:]}")


class Sealed:
    """A cluster with a key store, set up as the manual says."""

    def __init__(self, running: Cluster, keys: Postgres, work: Path) -> None:
        self.running, self.keys, self.work = running, keys, work

    def seal(self, *args: object) -> subprocess.CompletedProcess[str]:
        environment = os.environ | {"VARVE_KEYS": self.keys.url, "VARVE_MASTER_KEY": str(self.work / "master.key")}
        line = ["bin/varve", "seal", *map(str, args), "--dir", str(self.running.folder)]
        return subprocess.run(line, env=environment, capture_output=True, text=True, timeout=120)

    def application(self) -> Application:
        return Application("SealApp", self.work, self.running.folder, self.keys.url, self.work / "master.key")


@contextlib.contextmanager
def sealed(grace_days: int) -> Iterator[Sealed]:
    with scratch() as work, postgres() as keys, small() as (running, peer):
        (work / "master.key").write_bytes(os.urandom(64))
        saved(
            peer,
            [
                attribute("party/person", "uuid", unique="identity"),
                *(attribute(f"party/{a}", "bytes") for a in ("name", "address")),
            ],
        )
        stores = Sealed(running, keys, work)
        done = stores.seal("init", "--grace-days", grace_days)
        if done.returncode:
            give_up(f"seal init failed: {done.stderr[-300:]}")
        yield stores
