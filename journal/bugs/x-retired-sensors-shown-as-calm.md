# A place whose sensors were all retired was shown as calm

**How it showed.** A model tester of the clients killed and retired all 20 pressure sensors of a subregion. A query said that nothing was expected of them. The console's signals, `--watch`, `levee series`, the metrics
and the report's verdict said only `complete` and calm. Before the retirement, the verdict was calm with every reading missing.

**Cause.** Each of those dropped the `retired` count, and the verdict went by labels alone.

**Fix.** All of them now give the count or name the place. The console and the verdict call a subregion out of sight where retirements have left nothing to hear, and the verdict also where most of a step's readings are missing.

**Cost.** The CSV of a series has a further column, `retired`, at its end. A place where a few sensors are left counts as in sight, since a retired sensor is counted in every subregion that it can have reached.

**Tests.** `TestASeriesAndAWatchNameTheSensorsThatTheyExcuse`, `TestTheVerdictIsNotCalmWhereSensorsWereSilentOrRetired`, and the step *retired sensors leave their place out of sight* of `TestConsoleShowsNothingOldAsPresent`.
