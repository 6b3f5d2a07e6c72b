# A logger's failed 0 was read, if the failure stood outside its column of status

**How it showed.** Amid 92 kPa, a row `0.0,3,ERR` under `p,status,message` was replayed as 0 kPa. So was a 0 beside `E01` in a column called `code`, beside `ERR` in `device_status`, and beside `ERR_TIMEOUT`. A model tester of the clients found them with `levee scenario replay`.

**Cause.** The fix for [another instrument's failure](x-logger-file-changes-below-its-first-rows.md) let any column of status silence all others. A word also did not end at an underscore.

**Fix.** A failure counts in any column but another instrument's. That is one named as another's status, or one that has more numbers than words. Each failure is held against the measurements by itself, and a code that stands in every row is a name.

**Cost.** A true 0 becomes a gap beside a word like a failure that no other measurement has, such as a wind's only `E`.

**Test.** `TestOneOddRowHidesNoMisreading`.
