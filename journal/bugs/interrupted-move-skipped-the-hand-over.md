# An interrupted move skipped the hand-over from a machine that fell silent

Found by a model that tried to break the fixes, by reading.

## How it showed

A move of sensors was interrupted after it was signed, and their old machine was switched off. The next `levee hosts apply` removed that machine with status 0 and no `--force`, though its flash had the readings since the copy.

## Cause

Only the old machine's own reply said that something was left on it.

## Fix

The record of an unfinished change has the moves that still owe a hand-over. Before any machine is removed, each passes the same check as a move off a silent machine, so it needs that machine or `--force`. That holds for control processes too.

## Test

`TestAnInterruptedMoveOfSensorsGivesUpTheirOldFlashOnlyByForce`.
