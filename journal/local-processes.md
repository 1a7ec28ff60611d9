# Running a cluster's processes on one machine

## The problem

`varve up` leaves ten processes behind and no supervisor. Later commands must know which still run, after
kill -9, a reboot, a freeze or a copy of the directory, and must never signal a stranger.

## Choices

These were reasoned, and are tested with real processes. No alternative was built.

- **A node holds a lock on its pid file.** A pid with its start time would rule out recycling, but takes a
  zombie for a live node, and containers often reap none. Asking over HTTP misses a frozen node.
- **Pid files and logs are outside the data folders**, which operators empty and restore.
- **`--port 0` picks ports below the kernel's ephemeral range.** Otherwise an outgoing connection can take
  a node's port while the node is down.
- **The database is created once, and the directory remembers it.** Creating it at every `up` would bring
  back storage that had lost every disk as an empty database with the old identity.
- **Each build has a folder that never changes**, so a rebuild does not rewrite a jar under a running JVM.

## Measured

On a shared 32-core machine with a load average of 40 to 70, single runs, `up` took 5.5 to 6.3 s, and 31 s
when confined to two cores that other work was also using. It was not timed without the JVM's
ahead-of-time cache, which `bin/varve` records by running the demo in one process.

With that cache a command loaded 239 of its 8,178 classes from elsewhere, picocli's among them, and
describing all the subcommands took about a third of its second. Only the one that is named is now
described.
