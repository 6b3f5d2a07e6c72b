# A primary that feigned restarts dropped alarming readings with no alarm

**How it showed.** A captured primary named a new incarnation every 2 s while it dropped every alarming reading. They surfaced through its neighbours, but after 250 s there was no alarm of any kind. A model tester of the bounds found it, on real processes.

**Cause.** The detector discards losses around a node's restart or trouble, on the node's bare word. `node-down` needed 5 s of unbroken trouble.

**Fix.** Ten such moments in ten minutes, at least 10 s apart, raise `node-down`. Its reason says that drops go unnoticed meanwhile, and that this may be on purpose.

**Cost.** An honest node that keeps restarting, or whose link keeps breaking for a moment, has that alarm too, until two minutes after the last time.

**Test.** `TestANodeThatKeepsFalteringHasAnAlarmUntilItStops`.

**Not chosen.** To ration the excuse would accuse an honest node in a crash loop of misbehaviour.

**A model tester of the fix** lagged for a moment at just the look by which the detector goes, and not at the one that counts. Both looks now count.
That tester also found that a lasting radio cut asked nobody once this alarm had been acknowledged, since the two had one level. It now has none: `TestALastingFaultAsksAgainUnderAnAlarmForFaltering`.

## Ten restarts in ten minutes did not always raise it

**How it showed.** Restarts 3 s apart took 37 to raise the alarm, and a node that restarted together with most others never raised it. It was found by reading the fix against the manual.

**Cause.** Moments within 10 s counted once, restarts too. The count began again whenever the process lacked most of its nodes.

**Fix.** Each restart counts, whatever the view. An unclear view only leaves out the other trouble of that time, and keeps the count.

**Cost.** A crash loop has its alarm sooner. Two restarts with no reply between them are still one.

**Test.** `TestTheTenthRestartInTenMinutesOpensAnAlarm`.

## Nine restarts still excused any drops

**How it showed.** It followed from the fix. In a test, the first sending of every alarming reading was lost around each of nine restarts, and no alarm opened.

**Fix.** A real crash takes readings whatever they say. So one more comparison of alarming and ordinary readings passes over no trouble. If it wins while no misbehaviour alarm stands, and the node has faltered in the last ten minutes, the same `node-down` alarm opens.
It accuses nobody, since nothing bounds honest luck during trouble.

**Cost.** One more round of the comparison every 8 s for each subregion. Its evidence is in memory, so a control restart loses it. A crash at the very moment at which alarming readings begin may raise the alarm.

**What no rule can tell apart.** A cheat that drops every reading for a moment and restarts has crashed, as far as anything outside it can show. Only the count of ten bounds that, and the sensors send those readings again.

**Test.** `TestAFewRestartsHaveAnAlarmIfItIsAlarmingReadingsThatTheyTake`.
