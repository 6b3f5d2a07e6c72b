# A rekey of the only control process always failed

**How it showed.** On a healthy network with one replica, `levee rekey control 0` exited with 1 and "on one disk only", though the rekey took effect. 0.5.0 does the same. A model that tested the core found it.

**Cause.** The command published the rekey before it restarted the process, and not afterwards. A process that has just locked itself out can get no node's confirmation.

**Fix.** If publishing failed and the command has restarted a control process, it publishes again for up to 30 s.

**Cost.** Such a rekey takes that much longer to report a failure that lasts.

**Test.** `TestARekeyOfEveryControlProcessIsConfirmedOnceTheyHaveTheirKeys`.
