#!/usr/bin/env python3
"""C157: relays that all start with nothing, under load, are warm and as quick as before within 180 s."""

import re

from bench_support import scenario
from varve import finish

LIMIT_S = 180

printed, _ = scenario("cold-relays")
line = next(line for line in printed.splitlines() if line.startswith("relays:wipe"))
seconds = [int(found) for found in re.findall(r"(?:normal|warm) after (\d+) s", line)]
finish(len(seconds) == 2 and max(seconds) <= LIMIT_S, "Cold relays: " + line.split("; ", 1)[1])
