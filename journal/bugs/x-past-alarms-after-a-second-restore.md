# After a second restore, floods that were over were posted again

**How it showed.** A network that had been restored once had a flood, was lost, and was restored again. When a survivor joined, the receiver got `opened` and `closed` for that flood under ids that it had never seen. A model tester of the clients found it, on real processes.

**Cause.** An event's id ends in its network's era. An alarm that was [over before the restore](x-flood-under-the-backups-alarm.md) got none, which is what the lost network had sent only if that had never been restored.

**Fix.** Such an alarm gets the era in which it began and ended.
The next model tester restored one backup twice, and restored under a slow clock, and had the repeats again. The eras now include those that a survivor brings, and are dated by the network.

**Cost.** An alarm that stood through an earlier restore is told once more, from `opened` to `closed`. Under an old era's ids the receiver could take the first for new and drop the last, and its last word would be false.

**Tests.** `TestAnAlarmThatWasOverBeforeASecondRestoreIsNotToldAgain`, `TestTheErasIncludeALostNetworksRestoreAndAreDatedByTheNetwork`.
