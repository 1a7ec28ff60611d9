# C383: a running sum of long numbers ended the peer

## Found by

A model that tested SQL against PostgreSQL 15.

## How it showed

Each of 60,000 results had 20,000 digits, and counted as 128 bytes.

## Cause

H2 kept a window's results, and called nothing back meanwhile.

## Fix

[Windows are worked out in Varve](../sql-memory-and-windows.md), and each result is counted.

## Cost

See there.

## Tests

`RefusalsTest`, and `running_sum_ends_peer.py`.
