# The list of silent sensors was made without the process's lock

**Found** by the race detector in CI, in one run of several.

**Seen.** `/v1/maintenance` read the clock while a tick wrote it. It also wrote the map of counted sensors beside the tick, which can end a Go process.

**Cause.** The list had needed only the ledger, which has a lock of its own. The fix that counts the sensors in service gave it the watcher's census and clock too. No release had the bug.

**Fix.** The list takes the lock, once for each subregion, as the watcher does for the same work in each heartbeat. No other method of the process reaches the watcher's state without it.
A handler's panic, which only a debug log had shown, is now logged as an error.

**Tests.** `TestAReplicaListsItsSilentSensorsWhileItRuns`, under the race detector, and `TestAHandlersPanicIsLoggedAsAnError`.
`TestAReplicaAnswersEveryReadingRouteAtOnceWhileItRuns` asks every reading route at once. It missed this bug in its one trial, since the locks that a request takes on its way order most accesses.
