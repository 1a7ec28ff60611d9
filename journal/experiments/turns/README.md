# Turns from memory

Two programs that measured [that change](../../turns-from-memory.md). They apply to the commit that added them.
`RulesCost.java` compiles against `varve.jar` and the classes of `testing/oracle`, of 0.6.0 too. `deletions.py` says how it is run.
