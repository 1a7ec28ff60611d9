# C357: `varve status` gave an all-clear that it had not checked

## Found by

[A trial of the limit on growth](../growth-limit-tried.md), on starved cores.

## How it showed

A log group had grown from one member to three under 0.6.0, and `member add --log` refused it for that. `varve status` gave no advice to move, though the upgrade step relies on it.
On calmer cores the same build and cluster gave the advice. With no credentials in the folder, `needsMoving` was false.

## Cause

With no writer, no admin's credentials, or no answer from storage within 3 s, the command took the group to be sound.

## Fix

It says that it does not know, and `needsMoving` is null. `host_on_an_old_image.py` asks with the credentials put aside.
