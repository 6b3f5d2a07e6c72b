# A node reached no sensor for 20 s, with no fault

**Found by** the drill `flapping`, with seed 77502, while other work shared its cores.

**How it showed.** All three replicas had subregion 10 `unavailable` from 386 to 406 s: "storage 10 reaches no sensor by radio". The last fault had ended 70 s before. That breaks P17.

**Cause.** The reason was true. The seed fixes each sensor's walk, and the positions that it gives agree with the record's. Sensor 409 left the node's 50 m at 383 s, and sensor 470 came within them at 406 s. No other was in range between.
The simulator shows the same with that seed and no fault, to the second, so the load on the cores played no part.

The drill has 40 sensors in 500 m, or eight in range on average. This is the [known lull of a sparse subregion](w19-radio-cut-in-a-sparse-network.md), which takes about e<sup>−8</sup> of the time there. The drill can meet it with any seed that has such a walk, and its rule stays as it is.

**No fix is possible** while a radio cut must show in 3 s. In both cases the node hears nothing and nobody hears the node, so any rule that passes over this lull passes over a cut for 23 s.

**Test.** `TestKnownIssueANodeIsUnavailableWhileAllEightNeighboursAreAway`. It also fails if the subregion is `unavailable` with a sensor in range.
