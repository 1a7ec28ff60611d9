# L45: a lone member that lost power as its group grew set aside the only copy of the log

Found by a model that tried to break the first fix of [L42](L42-an-old-host-outranked-the-majority.md), which caused it. No release had it.

**Cause.** A member gossips a new generation before it is synced. After the power cut, the empty newcomer told it back, and the member took that for a change that it had missed.

**Fix.** That fix was undone. The [second](../former-groups.md#when-a-former-group-has-run) avoids this.

**Test.** `testing/checks/lone_member_killed_as_it_grows.py`.
