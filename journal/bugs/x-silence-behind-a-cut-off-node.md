# A node that was only cut off raised a silence alarm with nobody dead

**How it showed.** The campaign found it, in seed 8100303. One node was cut off on a lossy radio, with a flood next door. After 85 s an alarm said that 75 living sensors were unheard.

**Cause.** In an outage's first two minutes, a third that missed two slots was taken for more than the detour explains. A node that is only cut off still takes the digests, so a sensor whose report misses the detour leaves no trace.

**Fix.** While the detour is seen to lose the subregion's reports, that takes two thirds, as it does after two minutes.

**Cost.** If between a third and two thirds drown just as their node goes, behind such a detour, the alarm takes the 5 minutes that the manual gives, and not 79 s.

**Test.** `TestALossyDetourRoundACutOffNodeDrownsNobody`.

**A model tester** measured that cost on real processes: with half of the sensors drowned, 308 s in place of 68 s. The fix stands, since `node-down` is open meanwhile and the manual gives that time.

## On a thin levee

Open. In 80 simulated outages of one node with nobody dead, of 40 to 100 sensors in 250 to 1,000 m, 32 had a silence alarm. None of those had over 50 sensors in 500 m.

In two the checker objected, both with the node cut from the control center alone. Each alarm said only that the sensors were unheard and their node was out.
The checker allowed those words only behind a node that was cut from everything. Behind one that was cut from control, it wanted a quarter of the readings to have found no witness, as if the node were dead.
But a node goes by the control center's probes alone, and acts alike in both cuts: it takes witnesses of which nobody hears. The checker now treats the two alike, and a cut from only the backups as before (`TestWitnessesProveNoDetourRoundANodeThatIsCutFromControl`). The alarm itself is still needless.

**Test.** `TestKnownIssueTheLivingBehindACutOffNodeOnAThinLeveeRaiseASilenceAlarm`.
