# HANG-29: a restore does not use the relay (open)

**Found by** an independent test. A node that is cut off from one shard's leader [relays its inserts](HANG-10.md), but `SYSTEM RESTORE REPLICA ON CLUSTER` fails there.

**Cause.** `shard.Client.Restore` follows the redirect, and calls the leader directly. No fix has been attempted.

**Remedy.** Run the restore on another node.
