# An outage faked a fall, a full bar and a wider danger

**Found** in the story of [the misplaced bands](band-credited-to-an-old-place.md).

**A standing boil was "falling by 33 kPa a minute".** That sighting did not come again, in two runs on real processes and eight simulated seeds. One way to it was found by reading, and a test shows it: an alarm's rate put calm bands where their sensors had last been, though those had walked out of the boil.
Now an alarm claims a fall only if the readings that have arrived show one by themselves. And while a subregion is `unavailable`, neither an alarm, `latest` nor the console's trend says "falling". A series still gives its rate, beside its label.
Leaving bands out of all rates was not taken: an attacker who drops the high readings could then hide a rise.

**A calm subregion's bar was full.** The share left silent slots out, and all that was heard was alarming. Where a subregion is `unavailable` or mostly silent, the share is now of all slots, which is the least that it can be. A flood that has drowned most of its sensors therefore has a shorter bar, beside its `?` or `▲`.

**A danger's km stayed the whole subregion after the repair.** They are the hull of all its standing rules, and only the gravest are renewed. So a warning that bands had raised kept its width for good. A rule that was raised without places is now renewed once, when its window has them all.
Leaving such a rule's km out of the hull was not taken, since it may be about another place than the gravest.

**What is left.** After a repair, the outage's last minutes can ask once more, without places. The alarm has the whole subregion's km until that is acknowledged. So it went in this story on real processes: km 3.001 to 3.499 four minutes after the repair, and 3.196 to 3.269 once it was answered.

**Tests.** `TestBandsOfSensorsThatHaveWalkedOutOfABoilAreNoFall`, `TestAnUnavailablePlaceIsNotCalledFalling`, `TestADangersKMNarrowOnceItsReadingsHavePlaces`, and in a browser `TestConsoleClaimsNoPlaceShareOrFallInAnOutage`.
