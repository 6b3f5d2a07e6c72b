# The nginx recipe cut off every answer that took over 200 ms to send

**Found** by a model that tested the clients and connectors.

**Seen.** Over a 10 Mbit/s link, each answer of 540 KB ended at 0.21 s.

**Cause.** nginx moves a timer only by 300 ms or more, so a time-out of 200 ms bounded the whole reply.

**Fix.** The time-out is 1 s.

**Not taken.** 350 ms passes a steady link, but cuts off a reply that pauses for 50 ms.

**Cost.** A query that meets a paused replica waits 1 s, where it waited 0.2 s.

**Test.** `TestTheNginxRecipeLetsAReplyPause`, which reads the recipe. The fix was also run through nginx itself.
