# Asks gave wrong reasons

**Found** by models that tested the console and the alarms. An ask spoke of a calm where there had been none, and another of a graver rule at the same level. A new boil was told in the words of an old alarm.

**Cause.** Any earlier ask that no longer covered meant a calm, even one about another limit. Any lesser one meant a graver rule. And only the gravest finding spoke for an alarm, even one that silence held open.

**The fix.** A calm is named only if that place was beyond this limit before, and a graver rule only if no ask has been as grave. An alarm's reason adds the place and words of its latest ask, where those are not the gravest's. Only new records do that, so old notices keep their ids.

**"As of" headed later figures.** It began the whole reason, whose peak may be of a later record or another subregion. The date is now inside the sentence of the counts. Dating the peak instead was rejected: that text is made as an alarm is read, so old notices would get new ids. `TestAnAlarmSaysWhenSilenceHoldsItOpen` checks the form.

**Tests.** `TestAnAskClaimsNoCalmAndNoGraverRuleThatThereWasNot`, and `TestANewBoilHasItsOwnWordsInAnOldAndGraverAlarm`.
