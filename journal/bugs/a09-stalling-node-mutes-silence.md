# A9: A node that stalled for moments muted every silence alarm

**How it showed.** A captured node named a batch and kept it back for 7 s of each minute. Sixty of its 100 sensors drowned, and no alarm of any kind opened.

**Cause.** Each spell out of earshot restarted the two slots for which sensors must be silent, and none lasted the unbroken minute that `node-down` needed.

**Fix.** A log that is read within a minute has lost nothing, so such a stall restarts nothing. For a node that plays dead instead, spells within earshot add up: twice the usual time counts as an unbroken one.
Spells of catching up add up too. A minute out of ten opens `node-down`, which then closes only after two minutes without one, so that it stays one alarm.

**Cost.** An honest link that falls behind again and again now raises `node-down`. Behind a node that plays dead, a small cluster takes about 11 minutes of listening.

**Tests.** `TestANodeThatFailsInSpellsMutesNoSilence`, `TestANodeThatKeepsStallingRaisesOneAlarm`.

**An independent try** read how spells add up, and found no schedule that mutes an alarm for good. It ran none of its own.
