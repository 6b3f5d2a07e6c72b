# `levee verify` passed over doctored answers beside an export

**Found** by a model that tested the clients and connectors.

**Seen.** A directory had an export, a proof and a kept answer. With every reading taken out of the last two, `levee verify DIR` exited with 0 and did not name them. Subdirectories were passed over too. A kept answer that was stripped to its summary also gave 0.

**Cause.** A directory with an export stood for that alone.

**Fix.** One walk sorts every file in and below a directory: it is checked, or is a copy of the key, or is named as not checked. A summary cannot be told from a stripped answer, so it gives status 3, as saving one does.

That walk still left out hidden files, only named a linked folder, and was not made for a `manifest.json` given by name. Those three exceptions are gone. It now passes only an export's empty lock without a word, and names the `._` files that macOS adds to a copy.

**Cost.** An unrelated `.json` or `.parquet` file in or below the directory now fails the check.

**Test.** `TestVerifySpeaksForEveryFileBesideAndBelowAnExport`, `TestSavedAnswersVerifyAndWhatIsLackingIsSaid`.

**A model that tested the fix** found that a superseded piece did not verify as `.` or through a link, since its place was read from the path as typed: `TestASupersededPieceIsKnownByAnyPath`.
