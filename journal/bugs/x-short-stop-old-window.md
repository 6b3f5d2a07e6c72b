# A clock that stood for just under 4 s gave `complete` for an old window

**How it showed.** A control clock stood for 3.8 s. For about 40 ms after it ran again, "the last minute" was `complete` and had ended 3.8 s ago.
A model tester of the clock fixes found it on real processes. The fix for [a clock that stands](c02-lone-node-wrong-clock.md) had caused it.

**Cause.** `KeepGoing` dropped all that it had added at once. That was a step back too small to be a jump, on top of a lag too small to be `slow`.
The keeper compared its highest reading with the other clocks, while windows are set by the last. A real step back on top of a real lag did the same.

**Fix.** The keeper now counts a small step back when it asks whether the clock is slow. `KeepGoing` makes no such step: it keeps half pace until the clock has caught up, unless it has added over 4 s, which is plainly a jump.
To keep what was added for good would leave the process fast once the clock had been slewed right.

**Cost.** After a stop of up to 8 s, timers run at half pace for as long again, unless the clock is set.

**Tests.** `TestAClockThatRunsAgainStepsBackOnlyByAJump`, `TestASmallStepBackAddsToASmallLag`.
