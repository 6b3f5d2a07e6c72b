# `sensors revoke` did not say which control processes lacked the order

**How it showed.** A model tester of the operator's tools revoked a sensor while a control process could not be reached. The command said nothing of that, though `tokens revoke` does. Such a process goes on showing the sensor's readings.

**Cause.** The API's reply has `unreached_controls`, but the command read it as a plain action.

**Fix.** It names those processes on standard error. It still exits with 0 once the order is on two disks, and with 1 and the cause if no process takes it.

**Cost.** The Go client has a new call, `RevokeSensor`.

**Test.** `TestRevokingASensorSaysWhoHasNotConfirmedIt`.
