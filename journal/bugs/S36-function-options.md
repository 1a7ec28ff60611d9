# S36: private options showed on the command line of the functions' JVM

**Cause.** The node passed on its `-D` options as arguments, those from a private `@file` among them.

**Fix.** They go in a temporary file that only its user can read, which is deleted once the process has started.

**Cost.** Starting that process needs a writable `java.io.tmpdir`. Test: `function_process.py`.
