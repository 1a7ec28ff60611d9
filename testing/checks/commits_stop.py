#!/usr/bin/env python3
"""C159: with no fault, commits never stop for a tenth of a second. Reads are light, so that cores are to spare."""

from bench_support import scenario
from varve import finish

_, report = scenario("steady", "--reads=3000", "--warmup=40", "--seconds=600")
stops = [f"{outage['resumed']} s at {outage['at']:.0f}" for outage in report["outages"]]
finish(not stops, f"Commits stopped {len(stops)} times in {report['whole']['to']} s. {', '.join(stops[:8])}")
