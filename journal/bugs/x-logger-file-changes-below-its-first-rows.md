# What a logger file said below its first rows was passed over

**How it showed.** A model tester of the clients had six files misread with no warning. A second download that named its column `level (kPa)` was dropped, flood and all. A line of units or a time zone among the rows was ignored,
and so was `(BST)` in a header. `0.0` beside `ERR` was a measurement. A row that lacked its first cell gave the battery's voltage as the pressure.

**Cause.** A header without the exact name was taken for another table, remarks were read only above a table's first row, and an unknown zone code was no zone. A status counted only beside an empty cell, and a short row was taken to lack its last cells.

**Fix.** A name that differs only by a unit is refused. Units and zones among the rows count as they do above them. The scenario's zone must be one of a known code's meanings.
A 0 beside a failure that no other measurement has is a gap. A row that is shorter than the one before is refused if its cells fit that one far better when moved to the right.

Another model tester found holes in that fix. A code or a repeated value beside `ERR` no longer makes `ERR` usual, and a failure counts in any column but another instrument's status.
A unit may have several words, a remark such as `# p in psi` states one, and a short row is held against the eight on either side.

**Cost.** A file whose tables give one name in two units must be split. A column that is renamed outright still looks like another instrument's table, and a code that is not listed like a word.

**Tests.** `TestWhatAFileSaysBelowItsFirstRowsCounts`, `TestAZoneCodeOfSeveralMeaningsMustAgreeWithTheScenario`, `TestAZeroBesideAFailureIsAGap`, `TestARowThatLacksAnEarlierCellIsRefused`, `TestOneOddRowHidesNoMisreading`.

**Whose failure.** The next model tester had a thermometer say `ERR` once, after which a failed 0 was read as a measurement. A first fix let other columns count only in a file with no status of its own. [That was too much](x-failed-zero-beside-a-message.md).
