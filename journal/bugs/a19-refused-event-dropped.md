# A19: an event that the receiver objected to was dropped

**How it showed.** A receiver answered a flood's `opened` with 400 for two minutes, and took a later event. It never got the `opened`.

**Cause.** It was dropped on purpose, so that no `opened` would follow its `closed`.

**Fix.** It is tried every two minutes without end. Once it is taken, the alarm's last event follows under a new id, so the [last word](a14-webhook-after-withdrawal.md) is still true.

**Cost.** Such an event comes out of order, and the last one twice.

**Test.** `TestARefusedEventLetsLaterOnesPassAndIsNeverDropped`, which replaces the test that pinned the loss.

**An independent try** read the retry across restarts and changes of URL, and found nothing.
