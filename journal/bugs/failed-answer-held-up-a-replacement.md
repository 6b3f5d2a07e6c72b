# An answer that was never kept held up every replacement of a lost control machine

**Found by** a model that tested control sites, as a lead. A test of the keepers showed it.

**How it showed.** After one action whose answer was `NOT KEPT` or `LATE`, a surviving replica never again said that it had every kept answer. So `levee hosts apply` needed `--force` for any silent control machine, which would also have hidden a real loss.

**Cause.** Any id without entries counted as one that the silent process might have.

**Fix.** The taker's signed word that it kept nothing settles an id, for a backup too. A stand-in that had kept the answer would have filed a summary, which replaces that word. A stand-in's own failure settles nothing.

**Cost.** A stand-in's answer can be given up without `--force`, if its taker failed, and it was cut off from storage and every other process between the order and its answer, and never came back.

**What is left.** An answer that is missing, or only a summary, still counts, even if every process has since said that it lacks it. That follows a real loss, or the death of a taker and its stand-in at once. To settle it takes a stored record of who was asked, and which disk each had. That was not built.

**Tests.** `TestALostProcessHasNoOnlyCopyOfWhatItsTakerSaidWasNotKept`, `TestALostTakerMayHaveTheAnswerForWhichItsStandInWasLate` and `TestKnownIssueAnAnswerThatNoProcessHadPassesForALostOnesOnlyCopy`.
