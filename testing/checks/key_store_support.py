"""What the checks of SQL's clients and of the key store share. It needs psycopg, as .ci/run installs it."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

try:
    import psycopg
except ImportError:
    PYTHON = Path.home() / ".varve/sql/bin/python"
    if not PYTHON.exists() or Path(sys.executable) == PYTHON:
        raise
    os.execv(PYTHON, [str(PYTHON), *sys.argv])

from host_support import jar, jdk
from varve import Cluster, cluster

PG = Path(os.environ.get("PG_BIN", "/usr/lib/postgresql/15/bin"))
PROGRAMS = Path(__file__).resolve().parent / "java"
SMALL = ("--storage", 1, "--transactors", 1, "--peers", 1)
KEY_STORE_SETTINGS = {"wal_recycle": "off", "log_parameter_max_length": "0"}


def small_cluster(*flags: object) -> contextlib.AbstractContextManager[Cluster]:
    return cluster(*SMALL, *flags)


class SqlPort:
    """The first peer's SQL port."""

    def __init__(self, varve: Cluster) -> None:
        self.host, port = varve.nodes("peer")[0]["sql"].rsplit(":", 1)
        assert self.host in ("127.0.0.1", "localhost"), self.host
        self.port = int(port)
        self.token = (varve.folder / "token").read_text().strip()
        self.url = f"jdbc:postgresql://{self.host}:{port}/varve?user=auditor&password={self.token}"

    def connect(self, **options: Any) -> psycopg.Connection:
        given = {"dbname": "varve", "user": "auditor", "password": self.token, "autocommit": True} | options
        return psycopg.connect(host=self.host, port=self.port, **given)


class Postgres:
    """A server on loopback. It will not run as root."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.user = "nobody" if os.geteuid() == 0 else None
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            self.port = probe.getsockname()[1]

    def run(self, program: str, *args: object, check: bool = True) -> None:
        command = [str(PG / program), "--pgdata", str(self.folder), *map(str, args)]
        subprocess.run(command, user=self.user, cwd="/", check=check, capture_output=True, timeout=90)

    def configure(self, **settings: object) -> None:
        with open(self.folder / "postgresql.conf", "a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def start(self) -> None:
        self.configure(port=self.port, listen_addresses="127.0.0.1", unix_socket_directories="", jit="off")
        self.run("pg_ctl", "start", "--wait", "--log", f"{self.folder}/log")

    def crash(self) -> None:
        self.run("pg_ctl", "stop", "--mode=immediate", check=False)

    def connect(self, database: str = "postgres", **options: Any) -> psycopg.Connection:
        return psycopg.connect(
            host="127.0.0.1", port=self.port, user="postgres", dbname=database, autocommit=True, **options
        )

    def ask(self, sql: str, database: str = "postgres") -> Any:
        with self.connect(database) as connection:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else []

    def set(self, name: str, value: str) -> None:
        self.ask(f"ALTER SYSTEM SET {name} = '{value}'")
        self.ask("SELECT pg_reload_conf()")
        time.sleep(0.5)

    def make_key_store(self) -> None:
        """Follows docs/guide/personal-data.md."""
        self.ask("CREATE ROLE varve LOGIN IN ROLE pg_checkpoint")
        self.ask("CREATE DATABASE keys OWNER varve")
        functions = "pg_switch_wal, pg_ls_waldir, pg_ls_dir(text), pg_stat_file(text, boolean)"
        self.ask(f"GRANT EXECUTE ON FUNCTION {functions} TO varve", "keys")

    def key_of(self, subject: object) -> bytes:
        """Gives a subject's key as it is stored, which the master key opens."""
        [(wrapped,)] = self.ask(f"SELECT wrapped FROM varve_seal.keys WHERE subject = '{subject}'", "keys")
        return bytes(wrapped)

    def files_with(self, wanted: bytes) -> list[str]:
        found = []
        for path in self.folder.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file() and wanted in path.read_bytes():
                    found.append(str(path.relative_to(self.folder)))
        return found

    @property
    def keys_url(self) -> str:
        return f"jdbc:postgresql://127.0.0.1:{self.port}/keys?user=varve"

    @property
    def url(self) -> str:
        return f"jdbc:postgresql://127.0.0.1:{self.port}/postgres?user=postgres"


@contextlib.contextmanager
def postgres(standby_of: Postgres | None = None, **settings: object) -> Iterator[Postgres]:
    server = Postgres(Path(tempfile.mkdtemp(prefix="varve-postgres-")))
    try:
        if server.user:
            shutil.chown(server.folder, server.user)
        if standby_of:
            server.run("pg_basebackup", "-h127.0.0.1", f"-p{standby_of.port}", "-Upostgres", "-R", "-cfast", "-N")
        else:
            server.run("initdb", "--locale=C.UTF-8", "--auth=trust", "--username=postgres", "--no-sync")
        server.configure(TimeZone="UTC", **settings)
        server.start()
        yield server
    finally:
        server.crash()
        shutil.rmtree(server.folder, ignore_errors=True)


def make_synchronous(primary: Postgres) -> None:
    primary.set("synchronous_standby_names", "*")
    for _ in range(100):
        if primary.ask("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"):
            return
        time.sleep(0.2)
    raise RuntimeError("the standby did not become synchronous")


def seal_command(varve: Cluster, keys_url: str, *args: object) -> tuple[int, str]:
    master = varve.folder / "master.key"
    if not master.exists():
        master.write_bytes(os.urandom(64))
    environment = os.environ | {"VARVE_DIR": str(varve.folder), "VARVE_MASTER_KEY": str(master), "VARVE_KEYS": keys_url}
    line = ["bin/varve", "seal", *map(str, args)]
    done = subprocess.run(line, env=environment, capture_output=True, text=True, timeout=120)
    return done.returncode, (done.stdout + done.stderr).strip()


class Program:
    """A Java program from java/, which answers each line with one line. Tabs separate the words."""

    def __init__(self, name: str, *args: object, flags: tuple[str, ...] = ()) -> None:
        command = [jdk() / "bin/java", "--enable-native-access=ALL-UNNAMED", "-Xmx768m", "-XX:TieredStopAtLevel=1"]
        command += [*flags, "-cp", jar(), PROGRAMS / f"{name}.java", *map(str, args)]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def __enter__(self) -> "Program":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def tell(self, *words: object) -> None:
        print(*words, sep="\t", file=self.process.stdin, flush=True)

    def hear(self) -> str:
        while line := self.process.stdout.readline():
            if line.startswith("> "):
                return line[2:].strip()
        raise RuntimeError("the Java program has ended")

    def ask(self, *words: object) -> str:
        self.tell(*words)
        return self.hear()


def application(varve: Cluster, keys_url: str, flags: tuple[str, ...] = ()) -> Program:
    program = Program("SealingApp", varve.folder, varve.folder / "master.key", keys_url, flags=flags)
    program.hear()
    return program
