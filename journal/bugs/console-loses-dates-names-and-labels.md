# The console lost dates, names and labels

**Found by** a model that tested the console.

| How it showed | Cause | Fix |
|---|---|---|
| "Highest" had no date, and a gap past midnight lost its end's | Both printed the time of day alone | "Highest" is dated, and a gap is written like any span |
| The stretch "Mile 1 to 2" could not be asked for | The form made `1-2` of "1 to 2" anywhere | It leaves alone an item that begins with a letter, which is the server's rule for a name |
| "All its readings" on an old answer moved to the present | It repeated the query's `last` | It asks for the window that is shown, as Follow does |
| A revoked token left its dialog and name on the page | Signing out only hid the panels | It closes the dialogs and drops the name |
| At 1,280 to 1,440 px, silent sensors pushed the worst places' labels out of view | No cell could wrap | The subregion and the mean do |
| The report said "subregions 12,17-18 (Pump house)", though only 12 is in it | A stretch that held any of a list was named after all of it | It says "(12 in Pump house)" |

**What is left.** Outside the report, an alarm, a note or a rule still lists every stretch that it touches after all of its subregions.

**Cost.** None known.

**Tests.** `TestConsoleKeepsTimesNamesAndLabelsInSight` and `TestAStretchIsNamedOnlyForItsOwnSubregions`.
