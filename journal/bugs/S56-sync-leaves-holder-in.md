# S56: `token sync` exited with 0, and a revoked holder was still accepted

**Found by** a model that tested rights, and for certificates by one that reviewed the code. Each revoked from an older copy of the directory during an outage, and then ran `token sync` as advised.

**Cause.** A revocation names the hashes and serial numbers that this copy knows. A readmission, a provider's new settings and a replaced token or certificate each have new ones. Only the revoking command looked those up, and it had failed before that.

**Fix.** The directory notes the holder's name in `unfinished-revocations`. Each merge strikes it off if the cluster accepts nothing of that name from another copy. A revoking command goes on until it is struck off. `token sync` fails while a name is left, and `up` warns.

Sending the name itself was rejected. Nobody can tell whether the newer line came before the revocation or after it, so an old copy would undo a later readmission.

`recover` also only noted it when it could not send the directory's revocations. It now waits, and then fails.

**Cost.** None.

**Test.** `RevocationsTest`.
