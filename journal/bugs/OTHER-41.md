# OTHER-41: the runbook's load of a backup failed for root, and named the wrong command to repeat

**Found by** an independent test of the operator's tools, with unprivileged nodes and commands that ran as root. `ATTACH BACKUP` got "permission denied", and so did a later `FREEZE`.
After a refused load, "repeat the second command" nested a second copy in the first, which the load refuses.

**Cause.** `cp -r` and `mkdir -p` created directories that root owned. The load was the third line of its block.

**Fix.** The commands give `shadow/` and the copy the owner of the node's `tables/`. The text names the line with `ATTACH BACKUP`.

**Cost.** `chown --reference` needs GNU coreutils.

**Tests.** An independent check added `TestRunbookGivesBackupCopyToUserOfNode`, which runs the copy beside a `tables/` of another user, and saw it fail without either `chown`. It skips itself unless it runs as root, and does not check the text.
`TestRunbook/Backup_and_load` runs the commands, but as one user, so it passes without the fix. The independent test with two users passes with it. systemd was not run.
