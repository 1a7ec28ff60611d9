#!/usr/bin/env python3
"""The cluster, faults, options and load of run.py, with SQL and with writes under constraints."""

import argparse
from pathlib import Path
from typing import Any

import plant
import run
from check import Checker
from record import Call
from sql import accounts, spoils, wire
from sql.client import Auditor
from sql.judge import Judge
from support import Json


class Trial(run.Trial):
    client_kind = Auditor
    checker_kind = Judge

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        super().__init__(options, folder)
        for peer in self.lab.http_peers():
            peer.flags = ("--sql-port", str(wire.PORT))

    def found(self, first: list[list[Any]]) -> int:
        return super().found(first + accounts.founding())

    @staticmethod
    def plant(checker: Checker, log: list[Json], calm: list[Call]) -> tuple[int, list[str]]:
        return len(spoils.PLANTS), plant.missed(log, calm, spoils.PLANTS, Judge)


if __name__ == "__main__":
    run.main(Trial)
