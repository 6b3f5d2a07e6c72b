# C5: changes were dated by a clock that nobody had checked

**How it showed.** A replica started with a wrong clock while storage was out, and confirmed changes. Rules that were dated 40 days ahead judged no late reading, so 172 kPa raised no alarm.
A revocation that was dated an hour back withdrew the token's confirmed actions.

**Cause.** A process that reaches no storage may answer that all is `unavailable`. The same test let changes through.

**Fix.** Every operator's change now waits until another server, asked after the request came, has vouched for the clock. That also covers a request that waited while the machine was suspended.
While storage is out the other replica is that server. A process that starts beside one that is in step takes its word, and raises a `clock` alarm if they differ.
Two that have both just started may check each other, unless the time is before what their disks show to have passed.

**Cost.** A change takes one more round trip. While storage is out, changes are refused if the replicas' clocks differ and neither has a claim to be right: both have restarted, or one has crept away.
No rule can choose between two such clocks. Two replicas that start from one wrong source while storage is out still date changes by it.

**Tests.** `TestWhileStorageIsOutOnlyAClockThatAPeerHasCheckedDatesChanges` and `TestAChangeIsRefusedUntilAnotherServerVouchesForItsDate`.

**What failed.** A peer's word alone was first enough for `in-step`. Two tests rightly hold that a process which has reached no storage takes no order for a sensor, so it now only lets the other changes be dated.
