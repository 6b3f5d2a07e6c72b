# An acknowledgement covered an ask that its list had lacked

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A danger spanned two shards, whose control machines were cut apart for a minute. The far half went to `action`, and the near half then reminded. An operator was shown `warning`, and acknowledged it. After the heal the alarm was `action` and acknowledged, and asked nobody.

**Cause.** `shown` was one date for the whole incident, so an earlier ask that the list lacked counted as seen. [The stored record](../acknowledgements.md) had been designed to avoid just that, but the request had not.

**Fix.** A listed alarm has `asks`, which has the times of each subregion's last ask, and of those that wait with something new. The console, the commands and the Go client send it back. The server replays the episode without any other such ask, and answers that. What else this covers follows from the asks' contents, as it always did.

**A first fix** gave each subregion's last date, and the highest level and size that waited. A model that tested it found two faults. A danger whose last ask was lower than an answered one could no longer be cleared, and at times not acknowledged. And a twin's ask about a second boil of the same height still passed for seen.
The second fix blanked a twin's reminder, and a model that tested it found that the request then panicked if that was the last ask.

**Options that were not taken.** A hash of the asks would refuse whenever a twin's word for the same trouble came a moment late. The server cannot work it out alone, since it does not know which process made the list, or when.

**What is left.** A program that sends only `raised` and `affected` has said no more than a date, and is taken at its word. The changelog has the step. `TestKnownIssueAnActionWithoutAsksCoversAnAskThatItsListLacked` shows it.

No fix is possible: that test shows that a list which had the ask, and one which lacked it, give the same request. Covering only each subregion's first ask and the one at `raised` was tried. The issue went, but an alarm with an ask between those could then never be cleared: `TestAnActionWithoutAsksCoversAllThatItsListHad`.

**Cost.** About 12 bytes a subregion in each listed alarm.

**Tests.** `TestAnActionCoversNoEarlierAskThatItsListLacked`, `TestAnActionCoversNoBoilThatOnlyAnotherReplicaAskedAbout` and `TestAnAlarmCanAlwaysBeAnsweredAsItIsListed`.
