# Five lost packets called a healthy node down

**How it showed.** `TestOneConfigurationServesEveryBackhaulAndNobodyWaitsForADeadNode` found it, once another fix had moved its dice. On `storm-cellular`, five probes or replies in a row were lost, and a healthy subregion was `unavailable` for a moment.

**Cause.** Probes kept their spacing while a reply was late, so only about five tries fitted before the node was given up.

**Fix.** Once a reply is late, probes go twice as often. Of 200 two-minute runs of that test's network, this many had a healthy part `unavailable`:

| Link | Before | After | Bytes |
|---|--:|--:|--:|
| `storm-cellular` | 1 | 0 | +0.1% |
| The same with 10% loss | 75 | 21 | +0.8% |
| The same with 400 ms of jitter | 15 | 2 | +7.6% |

A link that loses everything for longer than the deadline is cut off, and still shows as that.

**Cost.** The bytes above.

**Tests.** That test, unchanged, and *late repeats go sooner* in `TestWhenProbesGoAndWhenANodeIsGivenUp`.

**Still open,** as `TestKnownIssueAHealthyPartIsAtTimesUnavailableOnALossyLink` shows.
