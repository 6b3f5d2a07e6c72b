# Replacing a silent control machine gave up its kept answers without a word

Found by a model that tried to break the fixes.

## How it showed

The only control machine was off, and was replaced in the list. `levee hosts apply` exited with 0, and every kept answer was `SUMMARY ONLY`.

## Cause

The check took storage to have all that a control process has, but it has only the summaries.

## Fix

The move needs `--force` unless another replica's machine answers, or a restored store is at hand. The cost is one more flag when a whole control site is lost.

## Test

`TestAnOldControlStoreIsDeletedOnlyOnceItsAnswersAreHandedOver` and `TestAnAnswerThatIsLostForGoodHoldsUpNoMove`.
