# A rise rule that took a warning's name made it an action

**How it showed.** A warning stood for a steady 100 kPa, and its sensor drowned. An edit gave its name to an action rule for a rise of 20 kPa a minute. The alarm became `action` and asked again, though nothing was rising. A model tester of the fixes found it, on real processes.

**Cause.** A danger gains a level only from a rule whose limit it has passed, and any peak counted as passing a rise.

**Fix.** A rise counts as passed only if the alarm has met a rise rule of that measure, whose limit or recorded rise was at least as high.

**Cost.** A flood that met only limits, and whose sensors have drowned, does not gain a new rise rule's level, however fast it rose.

**Test.** `TestAnEditGivesADangerTheLevelOnlyOfARiseThatItHasShown`.
