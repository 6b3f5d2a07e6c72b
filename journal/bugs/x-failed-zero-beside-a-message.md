# A logger's failed 0 was read, if the failure stood outside its column of status

**How it showed.** Amid 92 kPa, a row `0.0,3,ERR` under `p,status,message` was replayed as 0 kPa. So was a 0 beside `E01` in a column called `code`, beside `ERR` in `device_status`, and beside `ERR_TIMEOUT`. A model tester of the clients found them with `levee scenario replay`.

**Cause.** The fix for [another instrument's failure](x-logger-file-changes-below-its-first-rows.md) let any column of status silence all others. A word also did not end at an underscore.

**A failed try.** A column with more numbers than words was taken for another instrument's. The next model tester had `ERR` stand among numeric codes, and the 0 was read again. It also made a failure of `NO_ERROR`.

**Fix.** A failure counts in any column that is not named as another instrument's status, unless the row's own status says that all is well. Each failure is held against the measurements by itself, and a code that stands in every row is a name.

**Cost.** In a file with no status of its own, a true 0 becomes a gap beside another column's failure. That is the safe side.

**Test.** `TestOneOddRowHidesNoMisreading`.
