# An acknowledgement covered an ask that its list had lacked

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A danger spanned two shards, whose control machines were cut apart for a minute. The far half went to `action`, and the near half then reminded. An operator was shown `warning`, and acknowledged it. After the heal the alarm was `action` and acknowledged, and asked nobody.

**Cause.** `shown` was one date for the whole incident, so an earlier ask that the list lacked counted as seen. [The stored record](../acknowledgements.md) had been designed to avoid just that, but the request had not.

**Fix.** A listed alarm has `asks`, which says for each subregion when it last asked, and the highest level and size that waited. The console, the commands and the Go client send it back. A subregion is covered up to its own date, and not at all if something graver waits before that.

**Options that were not taken.** A hash of the asks would refuse whenever a twin's word for the same trouble came a moment late. The server cannot work it out alone, since it does not know which process made the list, or when.

**What is left.** A program that sends only `raised` and `affected` has said no more than a date, and is taken at its word. The changelog has the step.

**Cost.** About 12 bytes a subregion in each listed alarm.

**Test.** `TestAnActionCoversNoEarlierAskThatItsListLacked`.
