# A plain bound on preparing

`turns.patch` applies to `d887cba`. It lets 128 requests be prepared at once, in order of arrival, and
nothing else. It is the build behind the third row of the failover table in
[fault-runs.md](../../fault-runs.md). `Turnstile` does the same and also sheds requests that have queued
for a second, so this was dropped.
