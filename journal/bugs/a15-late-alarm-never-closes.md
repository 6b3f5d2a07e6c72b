# A15: A late alarm for two crests could not be acknowledged or cleared

**How it showed.** Both commands were confirmed, and the alarm stayed open for good.

**Cause.** An action went to the newest late episode that overlapped its time. The second crest's had grown over the first's, and took the actions for both.

**Fix.** An action never goes to an episode that opened after the one it names. If two opened at one instant, both get it.

**Cost.** A stored action that had gone astray now reaches its episode, so such an alarm closes at the upgrade.

**Test.** `TestLateEpisodesThatHaveGrownTogetherCanBeAnswered`.

**An independent try** read how actions reach late episodes, and acknowledged late alarms in four new stories. It found nothing.
