# An alarm that began with another's renewal took an older alarm's id

**How it showed.** In the recorder's drill `quorums`, with seed 8301 on a starved machine, a wiped replica listed an outage as `node-down-3-1` for some seconds, and posted it so. That was an older alarm's id. The model that ran the check of the promises found it.

**Cause.** A replica had raised an outage again, unaware that its twin had ended it, and so gave the record no number. With the twin's record it began an alarm of its own, which counted on from whatever had been read before it.

**Fix.** Such a record says that it was meant to continue an alarm. If it begins one after all, that is numbered by its date.

**Cost.** One optional field in a renewal, and a ten-digit id for such an alarm.

**Test.** `TestAnAlarmThatBeginsWithAnothersRenewalHasOneIDWhateverHasBeenRead`.
