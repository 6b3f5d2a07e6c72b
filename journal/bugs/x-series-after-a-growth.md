# After a growth a series was unavailable where the same query was complete

**How it showed.** A model tester of the fixes asked both for a window that began before an added subregion did.

**Cause.** A trend's label was the worst of all its steps, and those before the subregion began are `unavailable`.

**Fix.** A trend has `started`, as a part has, and its label is the worst of the steps since. The earlier steps stay `unavailable`, and so does a trend that has no other.
Reading the fix showed four places where `complete` came without the subregion's start: the console's verdict, `--watch` as text, the Go client's answer after a stream's first label, and a series' step that spans the start. All now give it.

**Cost.** One new field. `--watch` may print a `window` line. In a series as CSV, the step that spans the start begins there.

**Tests.** `TestAnAddedSubregionsTrendSaysWhatItsPartSays`, `TestEveryFormSaysWhenASubregionBegan`, `TestAStreamsAnswerSaysWhenASubregionBeganUntilItsWindowHasPassedThat`.

**Not chosen.** Cutting the earlier steps off, as for the network's start. All trends of a series have the same steps, and programs rely on it.
