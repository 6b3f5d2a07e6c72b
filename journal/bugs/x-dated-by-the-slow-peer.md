# In an outage the right replica dated by its slow peer, and refused acknowledgements

**How it showed.** Control 1's clock crept 30 s behind and had its alarm. Then storage went out. Control 0 refused an acknowledgement with 409 until the slow clock had reached the alarm's date, and logged a note before an older one.
A model tester of the clock fixes found it on real processes. The [rough dates](c05-changes-dated-by-an-unchecked-clock.md) had caused it.

**Cause.** Once storage was out, the right replica forgot whose clock had crept. A rough date was then the earliest by any clock, even one that had been found slow.
The early date was taken for a long wait, in which the alarm had had news.

**Fix.**

- A peer that finds itself wrong, while most of storage agrees with this clock, is to blame from then on. The right replica stays `in-step` through the outage, and dates every change.
- A rough date is never by a peer that has been found slow. Nor is it before storage's last word, or the last action that the replica's log has.
- An acknowledgement's wait is measured where it was taken, and not read from its date. A clear's date is checked, so it keeps the old rule.

**Cost.** If the right clock then goes wrong too, in the same outage, its verdict stands as a lone replica's does.

**A revoked token.** If a clock falls behind only during the outage, nothing shows which is right, and the date is early by up to that lag. An acknowledgement by a token that was revoked within the lag, out of both replicas' hearing, then stood.
The later date would have the opposite fault with a fast clock. That was taken for a proof that no rule serves both, but it holds only while storage is out.

Such a record now also has the latest time by any control clock. Each replica that sees it taken notes its monotonic clock. Once storage has checked its wall clock it files the true time, by which the token is judged.
One restart loses nothing. The cost is a new field and a new kind of record in the office logs, which earlier releases pass over. `TestAnAcknowledgementUnderDisputedClocksIsJudgedByWhenItWasTaken`.

**If both replicas restart** before storage is back, the true time cannot be known. In one history control 1 is 50 s slow, and takes the acknowledgement at 12:00:50. In the other control 0 is 50 s fast, and it is taken at 12:00:00.
The clocks read the same in both, so the disks are the same. Both machines are then off until 12:10, start with right clocks, and learn that the token ended at 12:00:30. Only the first came after the end.
Both used to stand, and both are now withdrawn, since an alarm that asks again does less harm than one that a thief has silenced. If no true time has been filed when storage has been back for 15 s, the latest time is filed in its place.
A model tester of that fix had a clock 40 days fast, and a revocation long after the outage withdrew the acknowledgement. The time that is filed is now no later than when the record was read.
The cost is that an honest acknowledgement is withdrawn if its token ends between the two clocks' times. `TestAnAcknowledgementThatNoReplicaCanDateIsJudgedByTheLaterClock`.

**Tests.** `TestClocksThatPartWhileStorageIsOutStopNoAcknowledgement` now has each acknowledgement taken. `TestAClockThatWasFoundSlowBeforeAnOutageCastsNoDoubtOnTheRightOne`, `TestARoughDateIsNeverByAClockThatIsKnownToBeBehind`, `TestAnActionOnAnAlarmIsDroppedOnlyForNewsThatItsOperatorDidNotSee`.

**Still open,** as `TestKnownIssueAnHonestAcknowledgementThatNoReplicaCanDateIsWithdrawn` shows.
