#!/usr/bin/env python3
"""A record that uses an attribute's new name reads a date before the rename as a pull pattern does."""

import sys

sys.dont_write_bytecode = True

from host_support import compiled, java, scratch, with_varve  # noqa: E402
from varve import finish  # noqa: E402


def main() -> None:
    with scratch() as folder:
        holds, printed = java(with_varve(compiled("RenamedRef", folder)), "RenamedRef", folder / "db", timeout_s=120)
    finish(holds, printed[-1])


if __name__ == "__main__":
    main()
