# In a wide outage a stream spent half its time at a replica that heard nobody

**How it showed.** Six of eight nodes lost their links, and one replica was cut off. `levee query --watch` showed the flood for 5 s, then nothing for 5 s, and printed its readings anew at each return. A model tester of the clients found it, on real processes.

**Cause.** A label said only `degraded`, so the client took turns at the two.

**Fix.** A degraded label has `doubts`, as a list has. The client still looks at the other server every 5 s, but shows nothing of one with more doubts, and goes straight back. Once the better one fails, the other is taken.

**Cost.** One more field in a label.

**Test.** `TestAStreamStaysWithTheBetterOfTwoDegradedServersWhileThatLives`.
