# `--watch` dropped the gaps that came and left between two lines

**Found** by a model that tested the clients and connectors.

**Seen.** With `--json --last 30s --every 90s`, two `complete` lines stood around 19 gaps, of which nothing was said.

**Cause.** What waits between two lines kept only readings and bands.

**Fix.** It keeps gaps too, joins the overlapping runs of a silence, and prints those with a slot that no line had. Text takes the same path when labels are passed over.

**Cost.** None.

**Test.** `TestAWatchPrintsTheGapsThatCameAndLeftBetweenTwoLines`.
