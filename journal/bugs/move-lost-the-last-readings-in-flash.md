# A move of sensors lost the readings that they took after the copy

Found by a model that read the code. It was the part that [an earlier fix](backlog-left-behind-by-a-move.md) had left.

**How it showed.** `levee hosts apply` moved a sensors process in an outage. The slots between the copy of its flash and the cut-over stayed gaps for good. If the old machine was silent, the whole backlog was given up without a word.

**Cause.** The flash was copied once, while the sensors ran, and then deleted. The check for a silent machine looked only at stores.

**Fix.** Before an old flash is deleted or overwritten, it is sent again. The new machine adds the readings that its own lacks, while the sensors are halted as for an upgrade. A silent machine's sensors move only with `--force`.

Appending the old pages would have doubled a long backlog, which a full flash then drops. So readings are matched by sensor and period.

At first only readings were handed over, so a sensor forgot the drops and the rekey that it had learnt of after the copy. Now all that a flash holds is.

**Cost.** The sensors mostly restart twice in a move. A reading that got its receipt between the two may be sent again. Replacing a lost machine that ran sensors needs `--force`.

**Tests.** `TestABacklogMovesWithItsSensors` and `TestAHandOverBringsAllThatTheOldFlashGainedAfterItsCopy`.
