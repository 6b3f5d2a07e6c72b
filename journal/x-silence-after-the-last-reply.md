# Nodes that had just been cut off raised a silence alarm

**How it showed.** `TestConsoleShowsNothingOldAsPresent` failed now and then on a busy machine. Five nodes were cut off, and their living sensors got a silence alarm and a Retire button. It was found by running that test many times.

**Cause.** A node counted as listening until it was given up. An overloaded process allows it seconds more, and with a period of 2 s, two slots passed meanwhile. That is the cause as far as a simulated case shows: the failing run's logs were not kept.

**Fix.** A node listens only while its last reply is no older than the `lag`, or 3 s.

**Cost.** None at the default period.

**Tests.** `TestSlotsAfterANodesLastReplyRaiseNoSilenceAlarm`.
