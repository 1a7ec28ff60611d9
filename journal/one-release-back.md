# Nodes speak only to the release before theirs

A host that went back to 0.5.0 could outrank a group that had grown ([L57](bugs/L57-an-old-image-in-the-middle-of-an-upgrade.md)), and the guard against that ignored a sound member ([C322](bugs/C322-back-to-0.5.0-on-an-empty-disk.md)).
Four fixes had been built and dropped. About 44 source files had a case for an earlier release.

## Telling releases apart

| Option | Verdict |
| --- | --- |
| Raise the greeting's `VERSION` | 0.6.0 refuses any other, so no rolling upgrade would work |
| Ask for a call that only 0.6.0 has | It costs a round trip, and a caller cannot be asked |
| Go by the greeting's length | Chosen. 0.5.0 sends 29 bytes, and 0.6.0 adds the database's origin, for 45 |

This release adds a byte with its number, which 0.6.0 passes over. The next can refuse by that. Neither end sends a request before it has checked the other's greeting.
The older side is not told why, since it reads no reason there. The newer side logs it, and gives it to its callers.

## What went, and what stayed

Gone from storage and the commands are the notes on who had been upgraded, the doubt of a 0.5.0 member's answers, the mark on calls whose replies had to name their group, and six fallbacks for a call that a node lacked.
One of those also counted a member that was still starting as having said what is revoked. Several tests' storage nodes had leaned on it.

| Kept | Why |
| --- | --- |
| A member's own note, in a group that has changed | 0.6.0 takes a member without it for an old image. An upgraded member on an empty disk would be ignored, as in C322 |
| The test of that note when a journal is opened | An image of 0.5.0 may have met members of 0.6.0, and be upgraded only now |
| The line `rights required` | It was meant to shut out old peers, but peers and restores now look for it |
| `keeperListFormat` in `/health` | 0.6.0's `varve zones` asks for it |
| Every reader of stored bytes | |

## On real processes

Each was run once, with 0.5.0 built from e433ccbf and 0.6.0 from 2f0ff918.

| Case | Outcome |
| --- | --- |
| This release's command calls nodes of 0.5.0, and the reverse | Both fail. The newer side names the release and the node |
| A group grows from one to three under 0.5.0, and is upgraded with every node stopped | It has every write, and `status` says to move it |
| Its founder and transactor then run from an image with 0.5.0, and that transactor writes | The peer is `unavailable` and saves nothing. With a sound transactor writes go on. The founder is upgraded again, catches up, and `verify` passes |
| 0.6.0's `member add --log` calls an upgraded lone member | `forbidden`. This release's `member replace` then works |
| In a group of 0.6.0 that has changed, a member starts with this release on an empty disk, and then goes back to 0.6.0 | It votes both times, and keeps its journal |

`rolling_upgrade.py` upgraded 0.6.0 under load, on four cores. The log agreed with its 5,376 writes and 22,613 reads, and no call failed.

`FormerGroupTest.oneThatHidesNothingOutranksNothing` and most of `EarlyReleaseTest` stood in for 0.5.0, and are gone.
The older checks `date_beside_an_old_standby`, `can_lose_last_upgraded_writer`, `refused_values_outlast_upgrade` and `resend_across_upgrade` run 0.5.0 or earlier beside this release, and are void.
