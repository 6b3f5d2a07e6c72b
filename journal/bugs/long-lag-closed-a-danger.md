# With a long lag, a danger closed as its sensors drowned

**Found** by a model that tested alarms. With `lag: 1m`, a sensor read 172 kPa and died. Its `action` alarm closed 50 s later.

**Cause.** A rule ends by the window at the watermark, which was still the calm from before the danger.

**The fix.** No rule ends while it has been met in a window after the watermark, by the readings or by its records. A danger that is really over ends as much later as the `lag` is longer.

**Test.** `TestRandomDrowningsCloseNoDangerWhateverTheLag`.
