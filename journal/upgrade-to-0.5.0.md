# Proving the upgrade to 0.5.0

The manual promises that a rolling upgrade fails no read, and that every released format opens. The first rested on
[one unscripted trial](search-and-upgrade-tried.md). The second rested on fixtures that were written 33 to 206 commits before their releases.

## The rolling upgrade

`testing/checks/rolling_upgrade.py` starts 8a3900f3 as 13 processes: three storage nodes, and two each of transactors, indexers, relays, HTTP peers and
applications with a peer inside. It upgrades them in the changelog's order. Meanwhile six clients make keyed writes, pulls and queries on 5,000 claims, of which a few are far busier than the rest.
A read is synced, or as of the newest acknowledged t, or as of any earlier one. Each answer is held against the final log.

These runs shared four cores, with `JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1`. That gave about 25 writes and 100 reads a second, so they say nothing about an upgrade at full load.

| Upgraded to | Writes | Reads | Failed, lost or wrong |
| --- | --- | --- | --- |
| 211c9cd1 | 5,176 | 21,928 | None |
| ef8f18be | 5,136 | 21,481 | None |

The log, 50 histories and 50 reads by date were the same before and after. A key that the old writer had refused stayed refused. A search found the notes of both releases.
`verify` agreed with the old release's checkpoint, and its backup could be extended.

Two earlier runs ended on mistakes in the script. One of those assumed that a relay whose `/health` passes has `varve_relay_warm`. In its first second it does not.

Not tried: a fault during the upgrade, a forked database, transaction functions, and peers on another machine than their relay.

The lane is named, and not in CI, because it takes over four minutes and needs the repository's history.

## Fixtures

Each released commit was built, and its own `FixtureMaker` run. Their four fixtures open unchanged.

Earlier cluster fixtures were made with no script. That of 0.5.0 comes from `make_cluster_fixture.py`, so the next release can repeat it. Two things were not as guessed:

- 1,200 small refusals made no table of keys, and left 3 MB in each member's journal. The script now sends refusals of random text until a table appears.
- Nodes fetch a live provider's keys as they start. So the fixture's provider is revoked, which stores the same line and makes no call.

## What the changelog lacked

Its order of nodes differed from the manual's, with no word on which wins, or on which release's commands to use. It did not say to install the changed systemd unit and alerts.
A comparison of the two releases' options, metric names, OpenAPI files and public Java signatures found no other break without a step.
