"""A PostgreSQL of the check's own, set up as docs/guide/personal-data.md says, and an application that seals."""

import contextlib
import os
import pwd
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from host_support import jar, jdk
from rights_support import application, saved
from varve import Cluster, attribute, cluster

BIN = Path(os.environ.get("PG_BIN", "/usr/lib/postgresql/15/bin"))
SCHEMA = [attribute("party/person", "uuid", unique="identity"), attribute("party/name", "bytes", index=True)]
# PostgreSQL will not run as root.
OWNER = pwd.getpwnam("nobody") if os.geteuid() == 0 else None
AS_OWNER = {"user": OWNER.pw_uid, "group": OWNER.pw_gid, "extra_groups": []} if OWNER else {}


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class Postgres:
    def __init__(self, folder: Path) -> None:
        self.folder, self.port = folder, free_port()

    @property
    def url(self) -> str:
        return f"jdbc:postgresql://127.0.0.1:{self.port}/keys?user=varve"

    def tool(self, name: str, *args: object, check: bool = True) -> str:
        done = subprocess.run(
            [BIN / name, *map(str, args)],
            cwd=self.folder.parent,
            capture_output=True,
            text=True,
            timeout=90,
            **AS_OWNER,
        )
        if check and done.returncode:
            raise RuntimeError(f"{name} failed: {done.stderr[-300:]}")
        return done.stdout.strip()

    def sql(self, text: str, database: str = "keys") -> str:
        return self.tool("psql", "-XAt", "-h", "127.0.0.1", "-p", self.port, "-U", "root", "-d", database, "-c", text)

    def start(self) -> "Postgres":
        self.tool("pg_ctl", "-D", self.folder, "-l", f"{self.folder}.log", "-o", f"-p {self.port}", "start")
        return self

    def stop(self, mode: str = "immediate") -> None:
        self.tool("pg_ctl", "-D", self.folder, "-m", mode, "stop", check=False)

    def backup(self, name: str, *flags: str) -> "Postgres":
        """Takes a base backup, which can be started as a server."""
        copy = Postgres(self.folder.parent / name)
        self.tool(
            "pg_basebackup",
            "-h",
            "127.0.0.1",
            "-p",
            self.port,
            "-U",
            "root",
            "-c",
            "fast",
            "-N",
            "-D",
            copy.folder,
            *flags,
        )
        return copy

    def files_with(self, secret: bytes) -> list[str]:
        found = []
        for file in self.folder.rglob("*"):
            with contextlib.suppress(OSError):
                if file.is_file() and secret in file.read_bytes():
                    found.append(str(file.relative_to(self.folder)))
        return found


class App:
    def __init__(self, program) -> None:
        self.program = program

    def __call__(self, *words: object) -> str:
        self.program.tell("\t".join(map(str, words)))
        return self.program.hear()

    def must(self, *words: object) -> str:
        answer = self(*words)
        if answer.startswith("ERROR"):
            raise RuntimeError(f"{words[0]} gave {answer}")
        return answer


class Stores:
    def __init__(self, folder: Path) -> None:
        self.folder, self.master, self.classes = folder, folder / "master.key", folder / "classes"
        self.master.write_bytes(os.urandom(64))
        source = Path(__file__).resolve().parent / "java/ErasingApp.java"
        subprocess.run([jdk() / "bin/javac", "-proc:none", "-cp", jar(), "-d", self.classes, source], check=True)

    def key_store(self, name: str = "keys") -> Postgres:
        keys = Postgres(self.folder / name)
        keys.tool(
            "initdb", "-D", keys.folder, "--auth", "trust", "--username", "root", "--encoding", "UTF8", "--no-sync"
        )
        with open(keys.folder / "postgresql.conf", "a") as conf:
            conf.write(
                "listen_addresses='127.0.0.1'\nunix_socket_directories=''\nwal_recycle=off\nlog_parameter_max_length=0\n"
            )
        keys.start()
        keys.sql("CREATE ROLE varve LOGIN IN ROLE pg_checkpoint", "postgres")
        keys.sql("CREATE DATABASE keys OWNER varve", "postgres")
        functions = "pg_switch_wal, pg_ls_waldir, pg_ls_dir(text), pg_stat_file(text, boolean)"
        keys.sql(f"GRANT EXECUTE ON FUNCTION {functions} TO varve")
        return keys

    @contextlib.contextmanager
    def app(self, running: Cluster, keys: Postgres) -> Iterator[App]:
        with application(self.classes, "ErasingApp", running.folder, self.master) as program:
            app = App(program)
            app.must("use", keys.url)
            yield app

    def command(self, running: Cluster, keys: Postgres, *args: object) -> subprocess.CompletedProcess[str]:
        """Runs `varve seal`."""
        env = os.environ | {
            "VARVE_KEYS": keys.url,
            "VARVE_MASTER_KEY": str(self.master),
            "VARVE_DIR": str(running.folder),
        }
        return subprocess.run(
            ["bin/varve", "seal", *map(str, args)], env=env, capture_output=True, text=True, timeout=120
        )


@contextlib.contextmanager
def stores() -> Iterator[Stores]:
    folder = Path(tempfile.mkdtemp(prefix="varve-seal-"))
    if OWNER:
        os.chown(folder, OWNER.pw_uid, OWNER.pw_gid)
    try:
        yield Stores(folder)
    finally:
        for pid_file in folder.glob("*/postmaster.pid"):
            Postgres(pid_file.parent).stop()
        shutil.rmtree(folder, ignore_errors=True)


@contextlib.contextmanager
def sealing(grace_days: int) -> Iterator[tuple[Stores, Cluster, Postgres, App]]:
    """Gives a cluster with a schema, a key store that is set up, and an application."""
    with stores() as both, cluster() as running:
        keys = both.key_store()
        saved(running.peers()[0], SCHEMA)
        with both.app(running, keys) as app:
            app.must("init", grace_days)
            yield both, running, keys, app
