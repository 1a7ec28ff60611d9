# C410: connecting took seven times its limit

## Found by

A model that tested the clients.

## How it showed

With every node paused, a limit of 2 s failed after 13 s.

## Cause

The time was looked at only between tries.

## Fix

`Varve.connect` opens the database under a deadline. A peer node keeps its patient tries, since its limit only says how often it reports.

## Cost

A limit that is shorter than a sound opening now fails, where the first try used to finish.

## Tests

`testing/checks/connect_outlasts_its_limit.py`.
