# Every holder keeps every branch

## The problem

Only the control center kept a cheat's rival batches. A backup refused them, and `copies` compared sequence numbers. So after a
captured primary had signed two histories, each holder was stuck on one of them while status showed three copies. Replacing the disks one
at a time then lost acknowledged readings: about 60 in 4 of 12 seeds of a directed scenario, and 77 of 12,710 on real processes.

## Options

| Option | For | Against |
|---|---|---|
| The control center files the authentic reports of rival branches again, under its own signature | Honest nodes keep no junk of a rival branch. It is close to sealing history into segments | The office log never expires, so it needs a third log with its own horizons, index and place in proofs. A holder stuck on one branch also lacks the *other* branch, so a fork at batch 1 refiles a whole chain. The holder stays unable to take pushes. Evidence stops being the cheat's own signature |
| **Every holder keeps every branch** | A log stays a set that merges by union. One fetch serves all. No new signed format, so old proofs and stores stand | Junk on rival branches is kept on all three |

Only the second was built; the first lost on paper. Its one real advantage went away once writes were rationed, which the main chain needed anyway:
a cheat never had to fork to sign junk. Sealing can later absorb every branch into a segment, and a rekey can pin a Vector as it is, since that names each tip.

## What it took

- A position has several tips for a forked chain. Each branch keeps one key on disk for life, so that extending it deletes nothing. An unforked chain is stored as before.
- An inquiry still names one number for each chain, and a digest of the forked chains' tips. The node signs only if its own digest is the same.
  That replaced two special cases which excused a wiped cheat for the branch that it lacked, and it ended the `withheld` gaps that such a node used to get.
- The old reason for refusing forks was that a backup would sign for batches that its position hid. Its position now shows them. But a new danger came with
  that: a rival pushed just above the floor could expire before anyone read it. A backup therefore gives no shares for a rival with an old number.
  That first let a rival of the newest batch through, which a horizon deletes too if the chain has ended. Now a batch must be higher than every other branch.
- A wiped replica meets an old fork again, and used to accuse at once, even after the alarm was cleared. It now reads the office log first. Batches bear
  no date, so the deed is dated by its readings, or is "now" if the primary has just pushed it.

## What went wrong on the way

A test that copies random forests between two archives found two endless loops in my fetching. The walk back along a rival branch started over when
it stepped below the floor; and again when a known sibling filled a whole reply. Neither showed in the hand-written cases or in 300 campaign seeds.
With both mended, 600 forests converge.

## A backup that is slow because of its primary

The suspicion was that a captured primary could delay an honest backup past the deadline, and so earn `complete` with a sensor that gives two versions. It was right,
and needed no flood. A backup that had named an unread batch was ignored as a liar unless it had *already* delivered something, so one slow reply was enough.
`TestABackupThatItsPrimaryHasSlowedIsStillWaitedFor` gets `complete` at 7cfea8b.

| Option | Why not, or why |
|---|---|
| Believe every claim until it is met | A captured backup could keep its neighbour unavailable for good |
| Have the backup prove its claim with the batch | The primary chooses how large that batch is |
| The primary signs each head apart, and backups show that in their status | Exact, but a second signature to make and check for every batch, and to store. Not built |
| **Believe a claim until the backup answers without it, or is silent for 12 s; that silence once an hour** | Chosen. It costs a liar's neighbour at most 12 s an hour |

A backup that fails before it has named the batch is still not waited for. That is a captured primary and a failed backup at once. The [rations](no-dead-ends.md) keep the primary from causing it.
