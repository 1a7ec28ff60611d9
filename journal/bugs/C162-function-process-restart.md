# C162: the functions' JVM could not start again, and health said ok

**Cause.** It was started by the paths of the node's jars, which an upgrade may move. And a pause of the whole machine counted as that process's silence, so a sound one was killed.

**Fix.** The node holds each entry of its class path open, and names it through `/proc`, which follows a move and outlasts a jar's deletion. Silence is counted in the
watcher's own beats. If the process still cannot start, the node's health fails until it can. The systemd unit has `OOMPolicy=continue`.

Test: `function_process.py`. The unit's setting was not tried under systemd.
