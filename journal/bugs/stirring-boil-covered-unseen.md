# An ask covered a second boil that it had not shown

**What went wrong.** An ask recorded every lively strip of its subregion, and three high readings make a strip lively. The alarm names a second place only once that is half way to meeting the rule.
So a boil that began 25 s after another, 300 m away, was covered by an ask that gave only the first one's km. So was a slight seep that became a boil four minutes later. Neither would have asked before the reminder.

**How it was found.** By reading the rule, and then in the simulator: 3 of 8 such runs never asked. Release 0.4.0 asked in all three. It was never released.

**The fix.** An ask covers the lively strips within the length that its alarm gives, and those that adjoin them. An ask about growth gives the km of its reading, since it then covers that place too. The three runs now ask, each with the new place in its km.

**What stays.** A seep that the alarm's km took in, and that then becomes a boil, asks only by growth, a graver rule or the reminder.

**Test.** `TestAPlaceThatWasOnlyStirringAsksOnceItMeetsTheRule`.
