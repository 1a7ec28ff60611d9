# C224: on Java 21, reads from inside a cache's loader all timed out

## Found by

A model that tested the clients.

## How it showed

32 virtual threads on four cores each read the log inside `computeIfAbsent`, and 28 timed out.

## Cause

The peer ran its own tasks as virtual threads. Before Java 24 a thread that waits inside `synchronized` keeps its carrier, so the callers held every carrier while they waited for those tasks.

## Fix

Before Java 24, `SystemHost` runs its tasks on a pool of platform threads.

## Cost

There, each task that waits holds a platform thread. Nodes run on Java 25, and are unchanged. The speed on Java 21 was not measured.

## Test

`testing/checks/java_21_calls_under_a_monitor.py`.
