# Asks gave wrong reasons

**Found** by models that tested the console and the alarms. An ask spoke of a calm where there had been none, and another of a graver rule at the same level. A new boil was told in the words of an old alarm.

**Cause.** Any earlier ask that no longer covered meant a calm, even one about another limit. Any lesser one meant a graver rule. And only the gravest finding spoke for an alarm, even one that silence held open.

**The fix.** A calm is named only if that place was beyond this limit before, and a graver rule only if no ask has been as grave. An alarm's reason adds the place and words of its latest ask, where those are not the gravest's. Only new records do that, so old notices keep their ids.

**Tests.** `TestAnAskClaimsNoCalmAndNoGraverRuleThatThereWasNot`, and `TestANewBoilHasItsOwnWordsInAnOldAndGraverAlarm`.
