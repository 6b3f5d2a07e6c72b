# A primary that keeps a batch back

## The problem

The attacker `hide-batches` keeps batches with alarming readings from the control center. Its subregion was `unavailable`, with a node-down alarm, just as for a broken node.
The target is that a node that hides is `suspect` within 10 s. But a slow link must never be an accusation.

## What can be held against it

| Evidence | Sound? |
|---|---|
| It is late with a batch that it has named | No. A link has no least rate |
| It answers probes meanwhile | No. Those go ahead of everything, by design |
| It pushes later batches | No. A push is dropped when its stream is full, its session ends or its leader changes. That is what fetching is for |
| It sends more fresh bytes than the scheduler's weights allow while a fetch waits | On paper, counted by the packet. It would tie an accusation to the scheduler's every detail, and the cheat need only send nothing else. Not built |
| **It names a batch, and then says that it has none** | Yes, within one session, since a start loses batches only by a horizon. Built |

My first version took any claim about the live chain. But claims also come through peers, and a peer may have met a thief. So only the node's own word in the present session counts, as it stood when the fetch left.

I also took any reply without a batch for a denial, believing that a storage node never declines. It does, just after a start, until it has heard of the latest revisions.
Campaign seeds 2800051 and 2802549 had an honest node accused for that, after a rollback and a wipe. A reply that declines now counts as silence, and 1,530 fresh seeds then accused no honest node.

The attacker is now named within 10 s (`TestAttack/hide-batches`). The replies are not signed, and a cheat would not sign a denial, so it is a suspect and not proven.

## What is still missed

**A cheat that stays silent is not accused, and cannot soundly be.** Take an honest node whose fetched batches are stuck behind a link that passes little more than probes. The cheat can send exactly what that node would.
Any rule that accuses one accuses the other. It gains nothing over a node that switches itself off: the batch earns no receipt, its sensors send it to the neighbours, and the subregion is `unavailable` with an alarm.

**The label is `unavailable`, not `suspect`, while the batch is kept back.** So the target's wording is not met. The node acknowledges nothing in that chain, and the ledger has not read its log.
Both are reasons for `unavailable`, which outranks `suspect`. Dropping a liar's claim to reach the milder label would tell the engineer that storage works when it does not. The same times are `suspect` once the subregion is back.
