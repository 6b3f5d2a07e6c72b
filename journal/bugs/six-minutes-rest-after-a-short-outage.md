# A reading rested for six minutes after an outage of ten seconds

**How it showed.** One run of `TestAnOldBackupGivesNoOrdersOnceTheRootIsReplaced` waited two minutes for a reading that was listed as `lost-in-transit`. The reading was taken about 2 s before its primary restarted, which a rekey had locked out for ten seconds. A backup restarted too.

**What can be shown.** With those faults and no replacement, one of 624 simulated seeds had the same gap. That reading was in flash throughout, and became a row after 389 s.
The real run's stores are gone, and 96 more such rekeys on real processes had no late reading. So that its reading was only late is likely, and not proven.

**Cause.** Three things met.

1. A primary that is cut off notes a reading at once, and writes it with its next batch, up to 3 s later. This one restarted in between. A note is no receipt, so the sensor kept the reading.
2. The sensor walked into the next subregion, so its backlog could not ride with fresh reports. A pack of other readings went to the nearest holder, which was a backup.
3. A backup's note for such a pack says that the neighbours may be draining their backlogs too. So what is already noted made way for six minutes, however short the outage had been. 0.6.0 has the same rule.

**Fix.** That rest is no longer than the sensor's oldest reading is old. After an outage of six minutes or more nothing changes. The seed's reading is now a row within 91 s.

**Cost.** None was seen. After an outage of three minutes in a flood, behind a dead end node, these many of 3,000 readings were no rows, in three seeds:

| After the repair | Before | Now |
|---|---|---|
| 2 minutes | 356, 356, 284 | 356, 356, 284 |
| 5 minutes | 55, 10, 47 | 55, 9, 49 |
| 8 minutes | 2, 0, 0 | 1, 0, 0 |

**Not tried.** A note that waits for the sync would close the first step. But a rekeyed node is meant to get an empty disk, and its noted readings [would rest all the same](stragglers-behind-a-dead-end-node.md).

**Test.** `TestANotedReadingRestsNoLongerThanTheBacklogIsOld`, which fails on 0.6.0.
