# An honest flood raised a misbehaviour alarm in an outage

**How it showed.** The study of floods had [one false alarm in 490 flooded hours](a19-honest-floods-accused.md), with seed 670107 and later 670187. Their words were not kept.

**Not reproduced.** Neither seed alarms at `f1603248`, where the comparison stays 3.2 nats short of an alarm or more. Nor does 670187 at `e3324d96`, the commit that recorded it. Any change to the radio draws other dice, so that shows no fix, and the cause is unknown.

**Open, with no test.** No known run shows it. The search did find [another false accusation](reading-judged-where-its-sensor-walked.md), which is fixed.
