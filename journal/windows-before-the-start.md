# Windows before the network began

A query for last January instead of this one came back `complete` and empty, with exit status 0 and a valid proof. No slot was owed, so
none was missing. Bounds such as `above=80000` (pascals for kilopascals) did the same.

A window that ends before the start is now `unavailable`, and bounds that no tenth can meet are refused. The harder case was a window that
only begins before the start, as every `last=10m` does on a new network.

| Option | Against it |
|---|---|
| `unavailable`, like a window that reaches into expired data | No `complete` answer for a network's first ten minutes |
| Move the answer's `from` up to the start | This was the first choice. But the checker holds `to - from` against `last`, and other programs that follow the docs may do the same |
| Keep the window, and state `started` | Chosen |

If only `from` has the wrong year, the window holds the one that was meant, so a `complete` for it is right for that one too.

The same reading of the code found one more empty `complete`: a window past period 2^24, which a network with a 1 s period reaches in
194 days. That is `unavailable` too.

A proof of version 1 that calls such a window or such bounds `complete` still has a good signature, but recomputing now rejects it.
