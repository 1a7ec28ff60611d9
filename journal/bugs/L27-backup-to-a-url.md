# L27: a backup to a URL went to a local folder

**Cause.** `--to s3://bucket/prefix` was read as a relative path, so the command wrote to a folder named `s3:` and exited with 0.

**Fix.** Every option that takes a path refuses a URL.

Test: `StoresTest`.
