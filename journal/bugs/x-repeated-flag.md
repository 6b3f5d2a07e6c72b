# A second `--sensors` or `--km` dropped the first, and the answer was `complete`

**How it showed.** `levee query 'pressure>80' --sensors 31 --sensors 13` found nothing, though sensor 31 had measured 172 kPa. `--subregions` does add up. A model tester of the clients found it, on real processes.

**Cause.** The last value of each flag won, so the API never saw the repeat that it refuses.

**Fix.** In `levee query` and `levee series`, sensors add up. A second `--km` is refused, since a query has one range.

**Cost.** A script that overrode `--km` by repeating it exits with 2.

**Test.** `TestSensorsThatAreGivenTwiceAddUpAndASecondKmIsRefused`.
