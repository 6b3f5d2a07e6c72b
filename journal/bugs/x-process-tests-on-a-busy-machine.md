# Tests on real processes failed now and then on a busy machine

**Found by** a model that ran the tests of `cmd/levee` in loops on six cores, in shuffled order, with up to 40 runnable threads for each core.

| How it showed | Cause | Fix |
|---|---|---|
| `levee actions` exited with 1, and said that its list lacked subregions | A control process had just started, and rightly said so. An answer can be `complete` before the lists are whole | `listed` asks again while a list says that, and only then. After an interrupted growth, the first list must have the entry, whole or not |
| A query was refused: "the server is short of CPU" | It was | `ask` asks again, as the refusal says to |
| A console was "Live, from control 1" where a test expected control 0 | A page leaves a process that is starting or slow for a moment, and does not come back | The seven tabs can reach only their own process. The test of a severed process puts the page back until it has stayed and warned |
| A map never named the sensor that was followed | Its last reading was 1 m from the border, so it had probably walked out | The test asks the server whether it has |
| `TestABacklogMovesWithItsSensors` never saw its readings | They were late, not lost. The oldest leave flash last, and a sensor waits up to 100 s after a lost pack. In ten outages of 20 to 130 s all came, 34 to 155 s after the repair, and the test gave up at 120 s | It waits six minutes |
| The drill "met no row, no lie or no dead node" | Its faults last 1 to 3 s, and starved processes answered no query meanwhile | Such a drill is played up to twice more, if its own guard says that the simulator lagged. Each must keep every promise |
| Not seen | `freePorts` began at up to 29,900 and gives out over 3,000 ports, so it could reach those that the kernel hands out | It begins below 25,000 |

None of those was a fault of the product, but [an upgrade that did not go back](failed-upgrade-could-not-go-back.md#a-machine-that-went-back-while-it-was-ordered-to) was. The changes are listed in [the replaced tests](../replaced-tests.md#tests-on-real-processes-on-a-busy-machine).

**Left as it is.** At 16 or more threads for each core, `TestConsole` twice outlasted its browser's six minutes, and `TestOneMachineIsUpgradedAndGoesBack` once never saw every reading.
That test needs each restart of the sensors to be shorter than their period of 5 s. Which reading it lacked was not recorded.
