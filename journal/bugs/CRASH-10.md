# CRASH-10: a power loss emptied the cluster file, keys and passwords

**Found by** an independent test of power faults. After `init` all 8 files were empty, and after `cluster up` no process started.

**Cause.** `os.WriteFile` truncates in place and does not sync.

**Fix.** Generated files are written under a temporary name, synced and renamed, and their directories are synced. A replacement keeps the owner, the mode and a symbolic
link, because `renew-certificate` can run as another user than the service. `save-snapshot` and `restore-snapshot` sync their directories too.

**Cost.** Two syncs a file, and replacing a file needs write access to its directory. A crash between the certificate and the key of `renew-certificate` needs a second run.

**Test.** `TestGeneratedFilesAreReplacedAtomically`. It does not observe the syncs; a power loss of a loop-mounted ext4 after `init` and `cluster up` kept every file.
