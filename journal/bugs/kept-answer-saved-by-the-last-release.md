# A kept answer that 0.5.0 saved again did not verify

**Found by** a model that tested the operator's tools.

**How it showed.** A note was kept from the console, the network went back to 0.5.0, and `levee actions --save` saved its answer. This release's `levee verify` said that the untouched file's description was changed.

**Cause.** What the operator was shown is new in the signed head, and 0.5.0 writes the file's description without it.

**Fix.** A file may lack `shown`, but not have another. The verdict comes from the signed head, so it tells what was shown either way.

**Test.** `TestAKeptAnswerThatIsSavedWithoutWhatWasShownVerifiesAndTellsIt`.
