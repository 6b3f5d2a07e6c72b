# W5: a stream missed late readings that came sealed, or during its break

**How it showed.** A replica that was cut off learnt of late readings from its twin's segments, and told its streams nothing. A reading that had been a gap, and arrived during a client's own break, was never sent either.

**Cause.** Only batches made news. The Go client asked again only for the time since its last watermark.

**Fix.** What a segment adds is news too. It is given as `missed`, not row by row, since a replica that is refilled gets all history that way. After a break the Go client also has `missed` begin at its oldest gap, by the rule that the server uses between shards.

**Cost.** A stream at a replica that is being refilled is told to query old windows.

**Tests.** `TestAStreamIsToldToQueryWhatComesInASegment`, `TestAGapThatLeftTheWindowIsQueriedAgainAfterABreak`.
