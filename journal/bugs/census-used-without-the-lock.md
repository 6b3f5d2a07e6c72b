# A control process crashed, since its count of sensors was used without the lock

**Found** by the race detector in CI, in one run of several, and then by playing drills with a program built with `-race`. A model that tested the core saw the crash itself.

**Seen.** A control process ended with a concurrent map access while it judged late readings of a flood. `/v1/maintenance` reached the same map, and the clock, beside a tick.

**Cause.** Both had needed only the ledger, which has a lock of its own. The fix that counts the sensors in service gave them the watcher's census too. No release had the bug.

**Fix.** A look at the past is given its rules as it is prepared, under the lock. The list takes the lock, once for each subregion, as the watcher does for the same work in each heartbeat.
A handler's panic, which only a debug log had shown, is now logged as an error.

**Tests.** `TestWhatALookDoesWithoutTheLockLeavesTheCensusAlone`; `TestAReplicaListsItsSilentSensorsWhileItRuns`, under the race detector; `TestAHandlersPanicIsLoggedAsAnError`.
`TestAReplicaAnswersEveryReadingRouteAtOnceWhileItRuns` asks every reading route at once. It missed this bug in its one trial, probably since the locks that a request takes on its way order most accesses.
