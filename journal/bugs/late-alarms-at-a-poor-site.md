# `node-down` is late at a lossy site, and `control-down` at a narrow one (open)

**Found by** the campaign, and the drill `narrow-site` with seed 64811.

**A lossy site that is left alone** reports a dead node after up to a minute. By probes it cannot tell one sooner from a sound node whose session has stalled. [Three other designs](../campaign-from-63900000.md) all raised false alarms, and no further one was built.
One idea is left: the neighbours' logs show a dead node's reports taking their detour, whatever the control site's link does. Answers say `unavailable` at once.

**A narrow site** had its alarm after 26 s, where the drill allows 20. Twelve simulated runs, at 0.16 to 0.3 Mbit/s, show where the time goes. The alarm always followed a lasting limp by 6 to 8 s. But the readings take about 0.2 Mbit/s, and a follower began to limp after 8 s at 0.16, 19 s at 0.2 and 40 s at 0.22.
That fits a queue which grows by the small excess alone. An earlier alarm would have to act on less delay, and at 0.24 and 0.3 a leader limped for 3 or 4 s and was then well. So it would page for links that are good enough, and was not built.

**Tests,** both expected to fail. `TestKnownIssueALossySiteThatIsLeftAloneReportsADeadNodeLate`, `TestKnownIssueASiteOnALinkThatIsBarelyTooNarrowGetsItsAlarmLate`.
