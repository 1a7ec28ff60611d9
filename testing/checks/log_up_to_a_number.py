#!/usr/bin/env python3
"""From Java, a read of the log up to a saved number gives that transaction, or is refused. It is never cut short."""

from host_support import compiled, java, scratch, with_varve
from varve import cluster, finish


def main() -> None:
    with scratch() as folder, cluster("--peers", 1) as running:
        class_path = with_varve(compiled("LogUpToANumber", folder))
        holds, lines = java(class_path, "LogUpToANumber", running.folder, timeout_s=120)
    finish(holds, lines[-1])


if __name__ == "__main__":
    main()
