#!/usr/bin/env python3
"""C157: when every relay starts with nothing, under the full load, no read fails and reads are normal within 60 s.

The relays must be warm within 180 s.
"""

import re

from bench_support import scenario
from varve import finish

LIMITS_S = {"normal": 60, "warm": 180}

printed, _ = scenario("cold-relays", "--reads", "12000")
line = next(line for line in printed.splitlines() if line.startswith("relays:wipe"))
after_s = {state: int(seconds) for state, seconds in re.findall(r"(normal|warm) after (\d+) s", line)}
in_time = all(state in after_s and after_s[state] <= limit for state, limit in LIMITS_S.items())
finish(", 0 failed," in line and in_time, "Cold relays: " + line.split(": ", 1)[1])
