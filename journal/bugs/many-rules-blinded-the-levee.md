# As many rules as the manual allows made most of the levee unavailable

**Who found it.** A model that tested the product's guards, on real processes.

**How it showed.** On `storm-cellular` links, applying 1,000 rules made 62 of 63 subregions `unavailable` for half a minute, with "the audit is behind". The command failed, and so did a note.

**Cause.** Revisions shared one ordered stream with audits and confirmations. Each replica sent the rules to each node, and again every 3 s, though one copy needs longer than that.

**Fix.**

- A note of revisions over 8 KB has a stream of its own, with the least weight. That covers a long list of ids too. A repeat of one that is still waiting is dropped.
- It is sent again only after the time that it needs at a quarter of the narrowest link.
- The confirmation waits that much longer too, up to 45 s, and tells the client that it is getting on.
- Small notes can now overtake a bulky one. So if a later note has come, only its revisions are taken, and not its word on what the peer has.

In the same case the levee now stays available, and both commands succeed.

**Cost.** On a full link, long rules reach storage more slowly. They are in force at once in any case. Each replica still sends its own copy. A revocation just after them is confirmed only once they have arrived.

**Tests.** `TestLongRulesHoldUpNoAuditAndCrossOnce`, `TestALongRevisionIsSentAgainOnlyOnceItHasHadTimeToArrive`, `TestABulkyNoteThatWasOvertakenHidesNoLaterRevision`.
