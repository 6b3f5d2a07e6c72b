# Two disks are not enough for an enrolment

## The problem

Campaign seed 1314119 led to a wrong `complete`, and [a case of seven faults](independent-check.md#a-confirmed-enrolment-that-no-process-in-reach-knows) repeats it.
A retired sensor was enrolled while a replica, the primary and one backup were out. The order was confirmed on the other replica and the other backup. Those two then failed, and the first
three came back and answered. They were a full set for an available answer, and none had heard of the enrolment, so the sensor's silence was excused.

Every other record that a replica can miss makes its answer more careful, or leaves the label alone. A missed retirement leaves gaps, and a missed `clear` leaves a part `suspect`.
An enrolment is the one record whose absence helps towards `complete`. "Confirmed means on two disks" keeps it from being lost, but does not make anybody read it.

## The options

All were weighed on paper, and only the last was built.

| Way | Why not, or why |
|---|---|
| Excuse a sensor only after hearing from every replica | Every unenrolled spare is an excuse too, so one dead replica would end `complete` everywhere |
| Confirm once every replica has it, while storage is out | It keeps the rule that two control disks will do. But a replica that comes back with an old disk, while the other is down, has the same fault again, and cannot tell that its disk is old |
| Confirm on two disks, and let the order begin only when storage has it | The operator is told that slots are owed which are not |
| Confirm once most holders have it, in every subregion where the sensor can be | Chosen. An available answer has read the primary and one backup after the query arrived, which is a majority too, so the two meet |

This changes the rule that two control disks will do for operators' actions while storage is out, for enrolments alone. The price is a 503 for an enrolment within a subregion or two of an outage.
The order is filed all the same, and is in force wherever it is known. Any single failure leaves a majority.

The old code also confirmed on the home subregion's record alone, on the argument that "a node that confirms it has been sent the others". That covered only the nodes that hold both logs.

## The checker

It had three excuses for a replica that did not know of an enrolment, each added for one seed. Two are now one rule: an enrolment that is still unconfirmed need not count if a control process has been out since.
That is looser for unconfirmed orders, whose operator is told to repeat them, as the simulated one does. It is stricter for confirmed ones, which used to be excused when all three holders had been stopped.
A second reader [narrowed the rule](replaced-tests.md#since-5eafead) to orders that no sound holder can have passed on.

## What a majority does not cover

A disk that is lost takes its vote along. If one of the two holders loses its disk while the other is out of reach, and the third and the answering replica never had the order, nothing in reach shows it.
That takes all three holders failing with no recovery between, and every replica that had the order as well. A reading would be a gap then, but an enrolment leaves no slot to account for.
Campaign seed 1700152 at `02ca12a` did that to an acknowledgement, with one replica. It was missing for 50 s, until the last copy came back. The checker counts a wiped node as sound at once, and fails the seed. I left the rule as it is.

## A spare that is revoked on the shelf

Seed 1700124 at the same commit said that a `complete` part had expected 15 readings where 17 were taken. The two were by a spare that had been revoked first and switched on afterwards. It owed nothing, and its claims
were rightly ignored. The checker took its receipts to mean that it had been heard. Counting it in `retired` would have changed what old proofs recompute to, so the checker now knows that such a spare is never in service.
