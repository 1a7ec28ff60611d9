# C271: a standby whose standard error was blocked never began to write

Found by a model that checked a record of clients' requests while a standby's disk hung.

**Cause.** Each thread waited for its own lines to be written, and a takeover logs before it writes.

**Fix.** A node logs through a queue of 4,096 lines, and drops those that find it full.

**Cost.** A process that is killed may lose its last lines.

**Test.** `testing/checks/standby_with_blocked_log.py`.
