# The console counted recovered readings as lost

**How it showed.** For a query by km it said "withheld 151 readings; 7 recovered", though all were recovered.

**Cause.** The API marks a gap `recovered` only if its reading is among the rows. The others lay outside the km, and had only their `value`.

**Fix.** The console counts every gap with a value, and says how many are from outside. The API is as it was.

**Test.** `TestConsoleShowsNothingOldAsPresent`, "what was recovered outside the km is counted".
