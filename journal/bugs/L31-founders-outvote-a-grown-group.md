# L31: two founders on old disks outvoted a group of five

Found by a model that tested storage.

**How it showed.** Two founders started first, on disks from before their group grew to five. They voted, gave a number twice, and then kept the three sound members from voting.

**Cause.** Only a lone member asked whether its group had grown. Any group meets the restart rule once all of its members have heard each other.

**Fix.** Every member asks until it has heard from a voter. One that still waits does not answer its fellows, whose files may be older. A member that learns of a finished change ends every incarnation that the change never knew, so votes that a former group gave itself do not count in the present one. See [former groups](../former-groups.md).

**Test.** `FormerGroupTest`, for former groups of one, two and three.

**Cost.** When all members restart together, writes wait for the other storage nodes too. A group of three or more can do without one of them.
