# Revisions that must not count

## The problem

A reading of the code from outside found five ways to lose a confirmed change or to let a thief back in, and ran each on real processes at `99ce283`.

| Fault | Cause |
|---|---|
| With full disks, a revocation succeeded and was gone after a restart | A failed write was only logged, and a peer's equal digest passed for a copy |
| A revoked token made a new one, by sending its body late or at a cut-off replica | The token was checked once, when the request's head arrived |
| After a restore, a survivor's older rules replaced newer ones | Numbers began again from the backup's |
| After a restore, repeating a rekey left the thief in | A certificate's generation counted moves, which the backup did not know |
| A removed machine's thief got keys when its name was listed again | A machine's own certificate had no generation |

The [set of revisions](revisions.md) had one assumption too many: that every revision with a good signature should count. All options below were weighed on paper, and only those chosen were built.

## A full disk

| Way | Why not, or why |
|---|---|
| Stop the process, as a full store does | One `tokens revoke` would stop every replica in turn, as the client tried them |
| Refuse what cannot be saved | The revoked token stays good there, and a storage node that differs has its readings held back |
| Obey it, say that it is unsaved, and keep trying | Chosen. The reproduction's command now fails, the token is refused at once, and it is still refused after the restart |

## An ended token

Checking again at the commit closes the slow request. Asking the others first, and refusing if none answers, closes the lone replica. With no other control process up, storage is polled with the time as a nonce.
Whether a node counts as up would not do: that lags a cut by a deadline, and a process that has just been resumed believes whatever it last saw.

Two processes that have both missed the revocation can still confirm a change, so the set itself must decide.

| Rule | Why not, or why |
|---|---|
| Revoking a token revokes all that it ever added | An operator who leaves would take the wallboards' tokens along, and rotating the built-in token would end them all |
| Void whatever the revocation did not know of | It needs no clock. But the root often signs without the network's revisions, and a rotation would then void every token and rule since the last command there |
| Void whatever is dated later | A clock 2 s fast would void a token that the revoker had in front of it |
| Void what is dated later than all that the revocation knew of that token, and than 5 s before it | Chosen. A slow clock at the root voids nothing that it knew, and control clocks are checked to 2 s |

Lock-outs count even when void. Otherwise two tokens that revoke each other would both come back, and a ledger cannot take a sensor's revocation back.

Notes, acknowledgements and orders are in the office logs. At first they named no token, so a thief's retirement in a split network went on excusing a drowned sensor after the parts had met.
Those that can hide something now name their token. Leaving them out when the log is read would have been simplest, but a ledger cannot take an order back, and a restore changes which endings count.
So a process that finds one files its undoing: the `Void` order that hearing the sensor would have given, or a `Withdraw` event. The margin runs the other way than for revisions. An ending spares the revisions that its
author knew of, but cannot name office records, so with the same margin an acknowledgement given just before an orderly revocation would have been lost. A rotation on a machine whose clock is slow can still withdraw
honest actions. That errs towards gaps and alarms, and the log says so.

I first forgot that rules can now go *back*. The process kept void rules when nothing came before them, and an alarm that was raised under them would have waited for ever for rules of that number.

## A restore

| Way | Why not, or why |
|---|---|
| Raise the numbers by a fixed step | Two restores of one backup get the same numbers. And a survivor still brings back a token whose revocation it had missed, which nobody could revoke beforehand, or a move to a machine that is gone |
| Give every process a new certificate, and refuse all survivors | A survivor may have the only copy of the readings since the backup |
| An era from the clock, with a list of what the backup had | Chosen. The same rule as for tokens then applies: of the rest, only lock-outs count |

The era is in milliseconds so that it can also be added to generations: no lost network has rekeyed or moved a process more often than milliseconds have passed.
Signing keys cannot jump like that, since a sensor tries each generation in turn, so each rekey of a storage node must still be repeated.

Two first versions were wrong. A survivor's rotation voided all that the restored network had done with the old built-in token, which is the very fault again; an ending now voids only within its era.
And any node could pass on a restore, so a copy restored for practice could have rolled the real network's tokens and rekeys back. A control process now takes one only from its own files.

## A machine's certificate

Listing the name again was one of three ways in. The thief also passed once the rekeyed node had moved away, and with the certificate of another node on the machine.
So a machine's line has a generation, which rises at each listing and each rekey there. An operator may copy only the rekeyed node's keys to a machine that is honest, so the certificate of the last node rekeyed there will do too.

## Mutants, and a run under faults

The HTTP server's own tests first left 114 of 238 mutants of its token code alive: which token opens which path had only been tried on real processes, and only in part.
Now 223 of 232 are killed there, and 392 of 403 in `revision` and the gossip. The rest are in `harmless.txt`, each with the check that covers it. Of `routes.go`, only the checks of tokens were settled.

Four clients added, used and revoked tokens for 100 s beside `levee load`, while a control process was killed, paused or cut off every 7 s; then every process was killed and started again.
With two control processes, and with four on `satellite`, none of 372 confirmed tokens was lost, and none of 391 revoked ones changed anything or came back. `99ce283` passes the second run too, so it shows only that nothing broke.
On `satellite` 96 to 99% of answers were `unavailable` in both versions. I did not separate the faults' share of that from the share of several revisions a second, which hold back the batches of a node that is out of step.
