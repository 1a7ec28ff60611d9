#!/usr/bin/env python3
"""`can-lose` does not give up the only transactor that can read the log.

docs/operating/operations.md: "Yes means that the node may be stopped, or even wiped, now."
The trigger is `db/enableConstraints` while the standby still runs 0.6.0. Either that transaction is refused, or
`can-lose` says no for the writer, or writes go on without it. The control is the same with no such transaction.
It builds 0.6.0, unless VARVE_EARLIER names a built checkout of it.
"""

from host_support import scratch
from http_support import Findings, health, run, seconds_until, write
from operator_support import SCHEMA
from storage_support import note, said
from upgrade_support import Mixed, earlier_release
from zones_support import commits


def keeps_its_word(cluster: Mixed, upgraded: str, standby: str) -> tuple[bool, str]:
    answer = cluster.new("can-lose", upgraded, check=False)
    if answer.returncode:
        return True, said(answer)
    seen = f"{said(answer)}; the standby's health is {health(cluster.nodes[standby]['url'])}"
    cluster.new("down", upgraded)
    goes_on = commits(cluster.peer(), 20)
    cluster.new("start", upgraded)
    if not goes_on:
        note(f"with {upgraded} back, writes resume within 20 s: {commits(cluster.peer(), 20)}")
    return goes_on, f"{seen}; writes {'go on' if goes_on else 'stop'}"


def main() -> None:
    findings = Findings()
    with scratch() as files, Mixed(files / "db", earlier_release(files)) as cluster:
        cluster.old("up", "--port", 0, "--peers", 1)
        write(cluster.peer(), SCHEMA)
        standby, upgraded = cluster.writer_and_standby()
        cluster.new("down", *(name for name in cluster.nodes if name != standby))
        cluster.new("up")
        cluster.new("handover", upgraded)
        seconds_until(lambda: cluster.new("can-lose", upgraded, check=False).returncode == 0, 30)
        holds, seen = keeps_its_word(cluster, upgraded, standby)
        findings.control(holds and "go on" in seen, "a standby of 0.6.0 takes over", seen)

        cluster.new("handover", upgraded)
        note(f"db/enableConstraints gives {write(cluster.peer(), [['db/enableConstraints']])}")
        findings.control(commits(cluster.peer(), 10), "the upgraded writer commits")
        seconds_until(lambda: health(cluster.nodes[standby]["url"]) != 200, 15)
        holds, seen = keeps_its_word(cluster, upgraded, standby)
        findings.expect(holds, "after db/enableConstraints, a yes means that writes go on", seen)
    findings.finish()


if __name__ == "__main__":
    run(main)
