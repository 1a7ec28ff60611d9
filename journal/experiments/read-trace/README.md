# Tracing slow reads

These traced [C161](../../bugs/C161-reads-while-relays-fail.md). The patch applies to `6b5aa725`.

```sh
git apply trace.patch
export TRACE_DIR=$(mktemp -d)
python3 sample.py bin/faults run --dir "$TRACE_DIR/cluster" --spare-storage --rounds 4 --writes 700 --reads 1000 >"$TRACE_DIR/out" 2>&1
python3 report.py "$TRACE_DIR"
```

The report has a row for every 5 s, between the faults and the peers' moves. It ends with what the failed reads waited for.

| Column | Meaning |
| --- | --- |
| failed | Reads at a known basis that began then, and failed |
| slowest | The slowest newest read that was answered, in seconds |
| lag | The longest wait of a new virtual thread for a carrier, in seconds |
| relay feed, transactor feed | The median time of a poll of a transactor, in milliseconds |
| work, jit, gc | Processor seconds of all processes |
| queued | Seconds that their threads were runnable without a core |
| carriers | Both figures for the carriers of the clients' process |

`PLATFORM_LINKS=1` moves the harness's links to platform threads.
