# One viewer's exports, reports or scrapes brought a control process down

**Who found it.** A model that tested the product's guards, on real processes.

**How it showed.** With 20,000 past alarms, 300 requests at once for `/v1/export/records` killed a process that was capped at 4 GB, as did 1,000 reports. 3,000 scrapes took 3.3 GB, and a query on duty waited over 5 s. None was refused.

**Cause.** Routes that do not read the ledger passed no gate. Exports, reports and lists took a seat, but copied the records before they were charged for a core or for memory.

**Fix.**

- Every route that needs a token passes a gate. Those that do not read the ledger have one of their own, so that a scrape, a backup or an exchange of revisions goes on while queries fill the main one.
- A report or export counts its records, and is charged for them before it copies any. A scrape, a long list and a long body are charged too.
- Such a charge is at most a third of the memory, since its client cannot ask for less. A very large report is thus undercharged, but only two fit at once.

The exports now peak at 318 MB. The scrapes peak at 190 MB, and duty waits 0.1 s.

**Cost.** A client that asks for several large reports or lists at once gets 429 for some. A report or export asks the other shards for their records once more.

**Tests.** `TestEveryRoutePassesAGate`, which goes through the table of routes, and `TestRepliesThatGrowWithTheRecordsAreChargedBeforeTheyAreMade`.
