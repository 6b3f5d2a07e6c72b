# A flood that ends just before its backlog arrives asks twice

**Suspected** by a model. It is no bug.

**How it shows.** In simulation both replicas were down through a flood of four minutes, and each ask was acknowledged at once.

| They return | Asks |
|---|---|
| 30 s before its end, when its rule has been met for under two minutes | One |
| 0 or 20 s after its end | One for the present, and 3 s later a `late` one, in the same alarm |
| 60 or 100 s after | The same, but the first is a `warning` and the second `action` |
| 140, 180 or 300 s after | One, `late` |

**Cause.** The present is judged first, and shows only the rule's window. The backlog then shows a danger from before that, which no ask has covered.

**Why it stays.** An acknowledgement covers only what was shown. To spare the second ask, the first would have to wait for the backlog, or cover a time and perhaps a level that nobody saw.
