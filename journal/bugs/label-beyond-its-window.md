# A stream's label vouched for slots beyond its window

**How it showed.** In the recorder's drill `starved-site`, with seed 64811, one label was `complete` without a reading that was taken 20 ms before its watermark. The reading was not yet stored, and was pushed 0.4 s later.

**Cause.** A round's window ends when it is asked, and its watermark is fixed afterwards. On a starved process that was 102 ms beyond the window's end. For a query this is harmless.
But a stream stretches its window to hold the rows that it has pushed since, so the label covered slots that nothing had looked at. Pushed rows of that time were also taken back for a round.

**Fix.** A label's watermark is never later than `asked`.

**The rest of its kind.** A watch that polls made its own label from each answer. If its next window began later, `MISSED` began at that watermark, so the time beyond the old window was neither printed nor missed. It was found by reading, and has the same fix.
Series, exports, newest readings and proofs stop at the window's end. A batch and a hub move a window only before it is answered.

**Tests.** `TestALabelVouchesForNothingBeyondTheWindowThatWasAsked`, `TestAPollVouchesForNothingBeyondItsWindow`.
