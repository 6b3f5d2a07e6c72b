# An end node could not start after growth that became void

**Found by** a model that read the code while it tested storage.

**How it showed.** In a test, a node that had run under the growth refused its own store: "the record of adopted reports is damaged".

**Cause.** It keeps one mark for each log that it holds, and the growth had given it more logs. It took more marks than logs for damage.

**Fix.** The marks of the void logs come last, and are dropped, as a control process drops their positions.

**Test.** `TestAnEndNodeStartsAgainAfterGrowthThatBecameVoid`.
