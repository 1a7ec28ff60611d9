# One rule for a slow source

These belong to [that entry](../../one-rule-for-a-slow-source.md).

| File | Is |
| --- | --- |
| `fifteen-rules.patch` | The deleted way of calling relays. It applies to `9192701e` |
| `without-each-rule.patch` | A switch for each rule that stayed, such as `-Dno.clock=true`. It applies to `b0c27665` |
| `Wait.java`, `CallCost.java`, `TimerQueue.java` | The programs that timed waits, calls and timers |
