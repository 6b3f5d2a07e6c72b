# A backup that broke off left a whole snapshot on the control disk

Found by a model that followed public reports of faults in other systems.

**How it showed.** A control process died while it sent a backup. Its folder `outgoing` stayed for good, and held a store's worth of disk past any retention.

**Cause.** Only that process's next backup deleted it, and later backups went to its twin. A move's `transit` folder had the same fault.

**Fix.** A control process deletes the one when it starts, and a supervisor the other. It costs nothing.

**Test.** `TestAStartDeletesTheSnapshotsOfABackupOrMoveThatBrokeOff`.
