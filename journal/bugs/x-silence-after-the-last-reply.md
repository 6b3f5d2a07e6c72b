# Nodes that had just been cut off raised a silence alarm

**How it showed.** `TestConsoleShowsNothingOldAsPresent` failed in about one run of seven on a busy machine. Five nodes were cut off, and 2 s later their living sensors got a silence alarm and a Retire button. It was found by running that test many times.

**Cause.** A node counts as listening until it is given up, and its open batch may hold the last 3 s. With a period and a `lag` of 2 s, that is two slots. An overloaded process also allows the node seconds more.

**Fix.** A node listens only while its last reply is no older than the `lag`, or 3 s. A slot is missed only once that time and a batch's wait have passed.

**Cost.** With a period under 3.4 s, or a `lag` under 3 s, a silence alarm can come a few seconds later.

**Tests.** `TestSlotsAfterANodesLastReplyRaiseNoSilenceAlarm` and `TestTheOpenBatchOfANodeThatIsCutOffIsNoSilence`.

**A failed try.** The first half alone, made on a guess, left the console's test failing as often. A failing run's logs then showed the batch.
