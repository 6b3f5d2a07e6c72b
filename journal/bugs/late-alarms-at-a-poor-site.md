# `node-down` is late at a lossy site, and `control-down` at a narrow one (open)

**Found by** the campaign, and the drill `narrow-site` with seed 64811.

**A lossy site that is left alone** reports a dead node after up to a minute. By probes it cannot tell one sooner from a sound node whose session has stalled. [Three other designs](../campaign-from-63900000.md) all raised false alarms, and so did a fourth: to wait only 15 s while no replica has been heard for as long. At 40% loss, with the other site alive, it blamed sound nodes in 2 of 40 simulated runs, against none. Loss silences the other site for that long too.
The neighbours' logs cannot tell either, by reading: receipts go through the control center, so sensors also take their detour round a sound node whose only session has stalled. Answers say `unavailable` at once.

**A narrow site** had its alarm after 26 s, where the drill allows 20. Twelve simulated runs, at 0.16 to 0.3 Mbit/s, show where the time goes. The alarm always followed a lasting limp by 6 to 8 s. But the readings take about 0.2 Mbit/s, and a follower began to limp after 8 s at 0.16, 19 s at 0.2 and 40 s at 0.22.
That fits a queue which grows by the small excess alone. An earlier alarm would have to act on less delay, and at 0.24 and 0.3 a leader limped for 3 or 4 s and was then well. So it would page for links that are good enough, and was not built.

**Tests,** both expected to fail. `TestKnownIssueALossySiteThatIsLeftAloneReportsADeadNodeLate`, `TestKnownIssueASiteOnALinkThatIsBarelyTooNarrowGetsItsAlarmLate`.
