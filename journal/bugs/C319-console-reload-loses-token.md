# A second reload of the console signs out

## Found by

A model that tested the clients.

## How it showed

With 300 ms of latency, a reload during another showed "Sign in". So did a reload after one that was made offline. Only the sign-in is lost.

## Cause

The fix of [S86](S86-console-sign-out-misses-a-tab.md). A page takes the token only if it was left as that page began to load. The page in between ran no script, so it did not leave the token again.

## Fix

None yet. These were weighed, and not tried:

- Taking an older token, always or on a reload, would bring back S86, since a page that runs no script hears of no sign-out.
- A script inside `index.html` could hold the token and hear a sign-out while the modules load. It needs a change to the content security policy, and would not mend the offline case.

## Tests

`testing/checks/console_second_reload.py`, which is expected to fail.
