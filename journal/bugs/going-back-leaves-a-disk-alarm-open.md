# Going back to 0.5.0 leaves a second damaged store's alarm open

**Open.** A model that tried to break the fixes found it, on real processes.

**How it shows.** A node has set two stores aside, and the network goes back in place. The alarm stays open after the folders are removed.

**Cause.** Each further store has [a cause of its own](returning-failure-raises-nothing.md), which 0.5.0 never ends. By the code, so has a cut between two of three replicas.

**Why it stays.** One cause that asks again whenever the count grows would end in both releases, but the count would have to be recorded as it falls too. That was not tried. Clear the alarm by hand.

**Test.** `TestKnownIssueGoingBackLeavesASecondDamagedStoresAlarmOpen`.
