# A moisture alarm next door hid a border boil's growth

**How it showed.** A boil lay across a border, and its smaller side had an acknowledged moisture alarm. The pressure there rose from 95 to 250 kPa, and nobody was asked.
A model tester of the fixes found it, on real processes. A test showed the same beside an alarm for low pressure, and in a backlog after the neighbour's own alarm had ended.

**Cause.** A neighbour's readings were left to it if it had any danger alarm in any part of the time under review. It follows growth only for the rules that stand there.

**Fix.** Each reading is left to the neighbour only if that showed a danger of the same measure and direction at the reading's time.

**Cost.** While the neighbour's rule has lapsed but not ended, one growth can ask on both sides.

**Test.** `TestOnlyAnAlarmOfItsKindTakesOverABoilsFarSide`.
