# A danger closed between two slots of its drowned sensor

**How it showed.** With a period of 60 s, a sensor met a rule of `over: 20s`, and drowned. Its alarm closed 76 s later. A model tester of the alarms found it, on real processes.

**Cause.** For 40 s of each period the rule's window held no slot of that sensor, and 30 s of calm end a rule. An edit of the rules could lower such an alarm at the default period too, since one look decided which rules inherit it.

**Fix.** The calm must last a period too. That one look counts the silent slots of a whole period. No look counts those of less than 3 s, so none passes between two.

**Cost.** With a period over 30 s, a danger closes that much later.

**Test.** `TestADangerWithAShortWindowDoesNotEndBetweenADrownedSensorsSlots`.
