#!/usr/bin/env python3
"""C157: when every relay starts with nothing, under the full load, no read fails and reads are normal within 60 s."""

import re

from bench_support import scenario
from varve import finish

LIMIT_S = 60

printed, _ = scenario("cold-relays", "--reads", "12000")
line = next(line for line in printed.splitlines() if line.startswith("relays:wipe"))
normal = re.search(r"normal after (\d+) s", line)
finish(
    ", 0 failed," in line and normal is not None and int(normal[1]) <= LIMIT_S, "Cold relays: " + line.split(": ", 1)[1]
)
