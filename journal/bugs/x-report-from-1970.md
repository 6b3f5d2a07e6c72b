# A report from 1970 covered only the last 12 hours

**How it showed.** A model tester of the clients read it in the code: `from=1970-01-01T00:00:00Z`, a common way to ask for everything, gave the default window. So did a `last` of over 57 years.

**Cause.** That time is 0, which also meant that none was given.

**Fix.** Such a window begins a millisecond later.

**Cost.** None.

**Test.** `TestAReportFromTheEpochIsNotOfTheDefaultWindow`.
