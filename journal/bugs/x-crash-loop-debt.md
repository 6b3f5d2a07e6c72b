# A node that had kept restarting stayed `unavailable` for minutes

**How it showed.** An honest node was restarted 45 times, 2 s apart, in a flood. It was `unavailable` for 290 s more, and for longer after more restarts. A model tester of the core found it, on real processes.

**Cause.** Each start begins a chain, for which the control center charges 6 s of the ration. The node's own ration left that out, and was full again at each start.

**Fix.** The node pays for its chains too, and keeps its savings on its disk. After seven quick starts it logs nothing until it has paid for the last.

**Cost.** Such a node acknowledges nothing in its first 6 s, so sensors send again, or to a backup. A storage store has one more key, written with each batch.

**Tests.** `TestANodeThatHasKeptRestartingIsAvailableSoonAfterItStops`.

**Not chosen.** To let the control center save up more chains would let a captured node make more tips, which every copy keeps for good.

## A node that kept restarting logged nothing

**How it showed.** A model tester saw three neighbouring nodes in a crash loop deliver little. In simulation they logged nothing at all after their first seven starts, for as long as the loop lasted.

**Cause.** The savings were written only with a batch. A start that ended within 6 s wrote none, so the next began with the same debt.

**Fix.** A start that cannot pay for its chain syncs its savings four times a second until it can. It then pays beforehand, so that it logs for the rest of its life.
Three neighbours with lives of 5 s had 1,497 readings without a receipt after eight minutes, and now have 86. With lives of 2 s it is 1,730 and 491.

**Cost.** Up to 26 more syncs, in a start that follows several quick ones.

**Test.** `TestNeighboursThatKeepRestartingStillStoreMostReadings`.

**It also raised a false silence alarm**, in campaign seed 9510154, where one node restarts 26 times, 2 to 6 s apart. The node answered probes, so its subregion counted as within earshot while it logged nothing.
With only those faults, 8 seeds gave 8 silence alarms just before this fix, and none just after it. One node that restarts every 0.7 or 1.5 s raised none in 4 seeds each.

## Three neighbours that restarted every second raised a silence alarm

**How it showed.** In simulation they log next to nothing, and a silence alarm opened for their living sensors: in 6 of 6 runs with restarts 0.7 or 1 s apart, and none of 15 with 1.5 to 6 s.

**Cause.** They answer probes between restarts, so their subregions counted as within earshot.

**Fix.** A node that has restarted four times in 10 s is out of earshot while a neighbour has too, or is down. That goes by the starts that the control center sees.
One captured node cannot mute a silence that way, since its neighbours must fail with it. No silence alarm opened in 54 runs, with one to four nodes restarting 0.3 to 1.25 s apart.

**Cost.** Sensors that drown behind such a loop alarm late: see below. `node-down` is open from the tenth restart. The nodes still store little until the loop ends, and the sensors keep their readings meanwhile.

**Tests.** `TestNeighboursThatRestartEverySecondRaiseNoSilenceAlarm`, `TestSensorsThatDrownInACrashLoopAlarm`.

**Failed tries.** I had a node that saves up call itself `impaired`, had that put its subregion out of earshot, and had a start's first resend flushed at once. With all three the alarm still opened, and at restarts 2.2 s apart too, so none was kept.

**One loop behind a crowded detour.** A model tester of that fix had a single node loop in subregions of 1,000 m, on real processes. Its neighbours had no room for its reports, and a silence alarm opened for 154 living sensors. There a lone loop now counts as out too,
so a silence behind it needs as many sensors as behind a dead node. `TestOneNodeThatLoopsBehindACrowdedDetourRaisesNoSilenceAlarm`.

## A drowning behind such a loop waited for its end

**Found** by a model that read the cost above. In simulation, half of a subregion's sensors drowned behind three looping nodes, and after 30 minutes there was no alarm.

**Cause.** The loop excused every silence for as long as it lasted, though the nodes log in some of their lives. With restarts 1.5 or 2.4 s apart, no living sensor was found unheard for 5 minutes.

**Fix.** Once a loop has lasted 10 minutes, a sensor that has been unheard for as long counts as lost. A node that is never seen to listen is simply out, as before.

**Cost.** Lives of a second or less log too little. With restarts 0.3 to 1 s apart, 4 to 37 living sensors had been unheard for 10 minutes, so they raise an alarm, which calls them unheard. From the control center they look just like drowned ones.

**Tests.** `TestACrashLoopExcusesASilenceForOnlyTenMinutes`, and for the wait `TestKnownIssueADrowningBehindNeighboursInACrashLoopAlarmsLate`.

**Open, with no fix tried.** Those runs showed an older false alarm. With no queries, a replica that follows its twin saw 9 of about 90 starts, so it knew of no loop, and raised a silence after a minute. Why it saw so few is not traced.
`TestKnownIssueNeighboursInAFastCrashLoopRaiseASilenceAlarm` has this and the cost.
