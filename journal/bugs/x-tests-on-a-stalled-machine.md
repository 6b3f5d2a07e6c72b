# Two tests of the API failed on a busy machine

**How it showed.** A model that ran the tests saw `TestEveryListOfACutOffReplicaSaysSo` and `TestAWithdrawnClearReopensTheAlarmAtTheWebhookAndHidesNoLaterOne` each fail once, at a load of about 120. Their output was not kept.

**Cause.** The tests' nodes run in virtual time, a millisecond for each turn of one goroutine, and their servers in real time. Neither failure is the product's.

| Test | How to make it fail | Why |
|---|---|---|
| The first | Stop the process for 2.5 s at random moments | A list waits 2.15 s for another server to confirm the clock, and is then rightly marked as from a process that may have slept |
| The second | Give the goroutine a turn every 10 ms | It needs 7 s of virtual time within a real minute |

**Fix.** The first asks again for a marked list that took over 2 s, of which the nodes had under a quarter. Every wait of these tests ends after a real minute as before, but not before the nodes have had 30 s.

**Cost.** None.

**Failed try.** Fourteen copies on one core made neither fail.
