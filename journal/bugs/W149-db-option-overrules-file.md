# W149 and S39: commands passed over a database's identity

`--db` replaced the `db` in a request's file, so the parent's numbers were sent as the new database's. If the two differ, the command now refuses.
`transact --key` left the file's `db` out of its look-up, and `import --finish` never checked `--db`. Both now do as every other request does.
