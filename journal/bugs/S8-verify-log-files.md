# S8. `verify` called cut or rewritten log files sound

**Found by** a model that tested tokens, certificates and proofs.

**How it showed.** With the log files of two of three members cut to a tenth, or with another admin token written into one member's access list, `verify` said "Sound".

**Cause.** It took any short log for one that lags, and compared no ref between members.

**Fix.** `Holdings` has one rule for stopped and running groups. Whatever any member knows to be committed, of the log or of a ref, a majority must hold. Two members may not differ on
a value with one id, nor on the value that was chosen for one version. A running group is asked twice, since a member that answers late knows of commits that an earlier one had not got.

**Left.** A forged value that is marked as accepted and not chosen, under a new id, looks like a change that a crash cut short, and is not reported. A running node is asked for the refs in its memory,
so a file that is rewritten under it shows after its next start, or when it is stopped.

**Cost.** Two copies of each ref from each member, for each verification.

**Tests.** `LogCopiesTest`, whose three cases failed before. The check is `verify_log_files`.
