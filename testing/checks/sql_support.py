"""What the checks of SQL share: a libpq client that leaves values as text, and a PostgreSQL of their own."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from psycopg import pq
from psycopg.conninfo import make_conninfo

PROGRAMS = Path("/usr/lib/postgresql/15/bin")
Row = tuple[str | None, ...]


@dataclass
class Answer:
    names: list[str] = field(default_factory=list)
    types: list[int] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    state: str | None = None
    message: str = ""


class Client:
    def __init__(self, **options: str) -> None:
        self.connection = pq.PGconn.connect(make_conninfo(**options).encode())
        if self.connection.status != pq.ConnStatus.OK:
            raise ConnectionError(self.connection.error_message.decode())

    def ask(self, sql: str, parameters: Sequence[str | None] = ()) -> Answer:
        values = [None if value is None else value.encode() for value in parameters]
        result = self.connection.exec_params(sql.encode(), values) if values else self.connection.exec_(sql.encode())
        return self.read(result)

    @staticmethod
    def read(result: pq.abc.PGresult) -> Answer:
        if result.status == pq.ExecStatus.FATAL_ERROR:
            state = result.error_field(pq.DiagnosticField.SQLSTATE) or b"08006"
            return Answer(state=state.decode(), message=result.error_message.decode().strip())
        columns = range(result.nfields)
        cells = ([result.get_value(row, column) for column in columns] for row in range(result.ntuples))
        return Answer(
            [(result.fname(column) or b"").decode() for column in columns],
            [result.ftype(column) for column in columns],
            [tuple(None if cell is None else cell.decode() for cell in row) for row in cells],
        )

    def reach(self, t: int) -> Answer:
        """Waits until the peer has t, and so its rights, whatever moment the connection reads."""
        return self.ask(f"BEGIN; SET LOCAL varve.as_of = newest; SET LOCAL varve.at_least = {t}; SELECT 1; COMMIT")

    def ok(self, sql: str, parameters: Sequence[str | None] = ()) -> Answer:
        answer = self.ask(sql, parameters)
        if answer.state:
            raise RuntimeError(f"{sql[:300]} gave {answer.state}: {answer.message}")
        return answer


def connect(address: str, token: str, options: str = "") -> Client:
    host, port = address.rsplit(":", 1)
    assert host in ("127.0.0.1", "localhost"), address
    deadline = time.monotonic() + 30
    while True:
        try:
            return Client(host=host, port=port, dbname="varve", user="auditor", password=token, options=options)
        except ConnectionError as refusal:
            # A new token takes a moment to reach every peer.
            if "unauthorized" not in str(refusal) or time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def quote(text: str | None) -> str:
    return "NULL" if text is None else "'" + text.replace("'", "''") + "'"


@contextlib.contextmanager
def postgres() -> Iterator[Client]:
    """Starts PostgreSQL on a socket in a folder of its own. It will not run as root, so that folder is in /tmp."""
    folder = tempfile.mkdtemp(prefix="varve-postgres-", dir="/tmp")
    user = "nobody" if os.geteuid() == 0 else None
    if user:
        shutil.chown(folder, user)

    def run(program: str, *args: str) -> None:
        command = [str(PROGRAMS / program), "--pgdata", folder, *args]
        subprocess.run(command, user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)

    try:
        run("initdb", "--locale=C.UTF-8", "--auth=trust", "--username=postgres", "--no-sync")
        options = f"-k {folder} -c listen_addresses= -c fsync=off -c jit=off"
        run("pg_ctl", "start", "--wait", "--log", f"{folder}/log", "--options", options)
        try:
            yield Client(host=folder, user="postgres", options="-c TimeZone=UTC")
        finally:
            run("pg_ctl", "stop", "--mode=immediate")
    finally:
        shutil.rmtree(folder)
