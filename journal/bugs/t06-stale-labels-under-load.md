# T6: stale stream labels after a long power cut

**How it showed.** A model tester held 301 streams through a ten-minute power cut, and 236 labels were over 2 s old. The load's own process was short of CPU, but that was not proved to be the cause.

**Cause.** It was the load. A label's age is counted until the load reads it. Two loads of 301 streams each were held side by side on one network: `storm`, 8 subregions on `cellular`, with four nodes without power for ten minutes.
For two minutes after the repair, one of the two was stopped for 97% of the time.

| Load | Labels checked | Stale | Breaks, of all 301 streams | Age, p99 |
|---|--:|--:|--:|--:|
| Left alone | 27,444 | 0 | 0 | 0.33 s |
| Starved | 23,520 | 39 | 1,327 | 1.3 s |

**Fix.** None is needed in the system, and the rule is as strict as it was. A label says when it was asked for, so a slow reader can tell.

**Failed try.** Stops of 3 s gave no stale label, since the client then ends the stream.

**Test.** That run, by hand, once. The rule is `TestAStreamIsHeldToThePromises`; a test of real time would be flaky.
