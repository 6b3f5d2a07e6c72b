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

**What stays.** If a clock falls behind only during the outage, nothing shows which is right. The date is then early by up to that lag. If the token was revoked within the lag, where neither replica could hear of it, its acknowledgement stands.
The later date would have the opposite fault with a fast clock, and withdraw what was rightly confirmed. The two histories have the same disks and messages, so no rule serves both.
`TestKnownIssueARevokedTokensAcknowledgementStandsIfASlowClockDatesIt`.

**Tests.** `TestClocksThatPartWhileStorageIsOutStopNoAcknowledgement` now has each acknowledgement taken. `TestAClockThatWasFoundSlowBeforeAnOutageCastsNoDoubtOnTheRightOne`, `TestARoughDateIsNeverByAClockThatIsKnownToBeBehind`, `TestAnActionOnAnAlarmIsDroppedOnlyForNewsThatItsOperatorDidNotSee`.
