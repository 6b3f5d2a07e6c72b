# A backup that claimed only at the heartbeat kept a neighbour `unavailable`

**How it showed.** A captured backup made a false claim for 37 ms around each heartbeat. Its neighbour was `unavailable` for 153 s of 240, since its audit was behind, and `node-down` named the honest node. A model tester of the bounds found it, on real processes.

**Cause.** A backup is charged for the time that its claim stands. But audits, challenges and alarms look once a heartbeat, and lost a whole one to each claim.

**Fix.** Those looks leave out a backup's bare word until it has stood for a heartbeat. Answers heed it at once, as before.

**Cost.** A silence may be judged once more before a backup's true claim puts that off.

**Test.** `TestAClaimTimedForTheHeartbeatStopsNoAuditButOneThatStandsDoes`.

**Not chosen.** To charge a whole heartbeat for each look would shorten an honest backup's time, on which `complete` rests.

## The same claim kept a danger alarm open

**How it showed.** The fix had left out the closing of a danger alarm, which takes 30 s of unbroken clear view. One brief claim in each 30 s held it open, and took hours to use up the backup's 12 s. It was found by reading the fix.

**Fix.** That look too leaves out a bare word until it has stood for a heartbeat. A reading that the claim may hide is a silent slot or a band, and counts against the closing in any case.

**Test.** `TestAClaimTimedForTheHeartbeatPutsOffNoDangersEnd`.
