# S58: after a restore, "Revoked app" left its real certificate working

**Found by** a model that tested the operator's tools, with a copy of the directory from before `credentials app --replace`.

**Cause.** The cluster lists certificates that replaced others, so that any copy can revoke them. Backups left that list out.

**Fix.** They keep it, and a restore puts it back. It also revokes those on it that belong to the lost cluster's nodes, and says so if a node's certificate is missing from the copy.

**Limit.** A backup that only 0.5.0 has written lacks the list. One run of this release adds it.

**Cost.** Each shipment reads one more ref.

**Test.** `RevocationsTest`.
