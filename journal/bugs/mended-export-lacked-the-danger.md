# A mended export had a flood's readings and not its alarm

**Found** by a model that tested the clients and connectors.

**Seen.** An export made in an outage was mended after the repair. It exited with 0 and verified, without the danger that the backlog had raised.

**Cause.** The records were fetched first, and again only if a shard had been out of reach. Nothing asked whether the window's readings had been read and judged. A reply's `Levee-Degraded` was dropped, and records were refused if alarms had merged and so were fewer.

**Fix.** The records are fetched last, in every run. The server names a subregion as lacking if its storage is out or unread, its window has expired, its late readings are on a docket, or the reply is in doubt. The client waits a minute for dockets. Records that lack nothing always replace the old.

**Cost.** An export just after a repair may wait a minute, and exit with 5 while a backlog drains. Periods that are not yet due are not waited for, since they are judged as the present.

**Test.** `TestAMendedExportHasTheAlarmsOfItsLateReadings`.
