# S57: a restore with new credentials let revoked people sign in again

**Found by** a model that tested the operator's tools.

**Cause.** A backup's revocations were applied only with `--credentials-from`. But people's tokens come from their provider, whatever the cluster's authority is.

**Fix.** Every restore applies them. A backup also keeps readmissions, so that those people can still sign in, and each provider's issuer, so that it cannot come back under another name and escape its revocations. It merges what it had with what it finds, since a salvaged or recovered cluster may know less. If the log shows that rights were enabled, peers of releases without rights stay shut out.

**Cost.** A backup of 0.5.0 has no readmissions, so those people must be readmitted again.

**Test.** `RevocationsTest`.
