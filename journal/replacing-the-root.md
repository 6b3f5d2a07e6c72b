# Replacing the root

## The problem

[Sealing](sealed-backups.md) protects only the backups that are made from now on, and only from a thief without the recovery key. Any other copy of the root rules its network for good:
every token and key follows from it, so the operator and the thief can lock each other out in turn for ever.

## The decision

**The master key is a second CA, which only supervisors know.** Each machine gets a *pin* by hand: that CA's certificate, and a certificate of its own under it. No share, revision, move or backup writes or holds a pin.
So the holder of the master key and a machine prove themselves to each other by the TLS that `hosts apply` already uses, and the thief can be neither end. A pin can still be put there after the theft.

**A replacement is a new share and a restart.** `levee replace-root` makes a new CA and a new seed for the Authority's signer, and gives every machine a share under them. The machine saves that in one file, restarts as in an upgrade,
and installs it while nothing runs. Links, passes and calls to machines all go by the CA, so the old root is refused everywhere with no new check.

**The new keys sign every revision again.** A revision's id is the hash of its body, so all references hold, and a book needs no former signers: what the old keys sign is simply not genuine.
The revisions come from the machines, by the master key, so it does not matter that the thief has every token. His changes so far stay, since readings may rest on his rekeys and moves. The operator undoes them with the usual commands.

**One more revision records the replacement.** It ends every token, and gives each storage node its next signing key. Each revision and each action names the number of the root under which it was made,
so an acknowledgement that an old token gives afterwards, on a machine that has yet to be reached, is withdrawn like that of any ended token.

**Former signers still vouch for the past,** which is segments, office logs, kept answers, proofs and exports. Two things that they sign are also orders, and a storage node could bring them in:

| Under a former signer | A control process takes it from a storage node |
|---|---|
| Leave to delete | Only if the primary and a backup have both deleted that much already. That rule existed, for networks that 0.3.0 restored |
| A batch of an office log | Only on the way to a head that some control process has recorded, under the new signer, once it had caught up |

## How it could fail

This list was written before the code.

| | Then |
|---|---|
| The thief poses as a machine, or takes over its line at a switchboard | He has no pin. Pinned lines have jacks of their own |
| He uses the root to write a pin, or to change a machine's CA first | A share writes only in processes' folders. The replacement overwrites keys, plan and revisions, whatever they were |
| He has rotated every token, or rekeyed or moved processes | The command needs no token, and reads the moves from the machines |
| He has signed revisions of a later era or root, or a token's highest generation | The first two are left out. Tokens count only under the present root |
| The command is killed | The directory and each machine take their files by a redo log. The directory lists the machines that it still owes |
| An operator changes something between the reading and the restart | Each machine keeps the revisions that its new share lacks. The command signs those of the control center again, if no machine had the new root when it began |
| A machine is down, and the thief reaches it first | It is his until the command is given again. Its revisions since are left out and listed, and its actions withdrawn |
| A machine has no pin, but works | It would be cut off, so the command changes nothing without `--leave-behind` |
| The directory is from before an earlier replacement | The master key signs each record, so the later signers can be learnt from any machine and trusted |
| A copy for practice is given the master key | A pin names its era |
| A receiver of the webhook keeps the old secret | It refuses the events, which wait. The command says so |
| The thief has revoked sensors, deleted readings or grown the network | Nothing undoes those but a restore, and then a replacement |

Four more came to light while building:

| | Then |
|---|---|
| A captured machine, which has been rekeyed, still has its pin, and would be handed the new keys | A pin must be of the machine's generation. That is the one that the directory knew before the command, or a thief could outdate each new pin by another rekey |
| The thief's recovery key opens the next backup | The command makes a new one |
| A control store remembers the revocations that it has obeyed, so a thief's would outlast its revision | The first start under a new root forgets those that the revisions lack |
| The cut waited for a whole office log. After a restart of both replicas that takes every holder, so it would have waited for the very machine that it guards against | Most holders will do. What only the last has is on its writer's disk too |

The rule for leave to delete also had a hole: a holder that had never deleted anything counted as agreeing, and an office log deletes nothing for 35 days. It now does so only for a time that is past the retention.

## What it gives up

A machine that is left behind obeys the old root until it is reached. With tools of his own, a thief can meanwhile plant anything in a control store, which is trusted, and have two storage nodes delete a log. He could have done both a minute before the replacement.
An empty control disk that meets a captured storage node before it has read a cut takes that node's records. The webhook's address stays sealed under the sensors' secret.
Readings can be forged by radio for good, and so can notices of growth, since sensors know only the first signer.

## The drill

Six machines with 12 subregions and 2,400 sensors, on three cores of a busy machine, one run. The network began under 0.6.0, was backed up in the clear, and upgraded.
The thief restored that backup, rotated the operator's token, moved a replica to a machine of his own and set the webhook. One storage machine got no pin.

| Step | Outcome |
|---|---|
| `replace-root` | Status 3 and no restart, naming the thief's machine and the one with no pin |
| With `--leave-behind` | 5 of 7 machines, and the thief's five changes listed. 44 s, of which 40 were waits for the machine that did not answer |
| A share copied by hand, `hosts apply`, and `replace-root` again | Status 0 |
| Five commands of the thief | All refused |
| A second replacement | 5.7 s. A client that asked ten times a second got an answer at least every 1.0 s |
| A query over all of it | `complete`, with 5,560 of 5,560 readings |

## Options that lost

| Option | Why not |
|---|---|
| Pin only a public key, as first sketched | The machine could check the operator, but the operator could not check the machine, and would hand the new keys to whoever showed the old CA's certificate |
| Spread the replacement as a revision, with both CAs good for a while | New keys cannot go over links that the thief can join, and every check would have two cases |
| Keep former signers in the book, with a list of the revisions that count | The list must arrive before what it lists, and the gossip sends them in the other order |
| Begin a new era, as a restore does | Stores are stamped with theirs, and the time between two eras is never `complete` |
| Void all that the directory did not know of | It does not know the rules and revocations that were given through the API |
| An ordinary rekey of every storage node | Each makes a revision and then pins its log, which is over 10,000 revisions at 5,000 subregions. A thief can also use up a node's 15 rekeys. The pins would gain nothing against one who has the sensors' keys |
| Give a late machine empty disks | It is sound against anything that the thief has planted there. But most late machines were only behind a dead tower, and may have the last copy of something |
| Have storage nodes take new horizons for their old | If both replicas were empty at the replacement, nobody could sign them, and the logs could never be read again |

## A slow restart

On a loaded machine three of the tests once never saw every reading. Their restarts had taken 3 to 5 s, with a period of 2 s, and a resumed sensor took only its last slot. With the sensors' start held back by 7 s that failed again. They now take every slot that they missed, and with the same delay those tests and the upgrade's pass. A second restart before the sensors are up can still skip slots, and `levee up` says so.

One run with that delay still lacked one reading after two minutes, as `lost-in-transit`. The same faults make one [late in the simulator](bugs/six-minutes-rest-after-a-short-outage.md), with no replacement.

## A second reading

A model that had not written the code read it afterwards, and found two faults in how the changes between the reading and the restart are signed again. `TestOnlyChangesUnderTheRootJustReplacedAreAdoptedAndThoseAreListed` has both.

| Fault | Now |
|---|---|
| They were taken under any former signer. A machine that had missed one replacement restarts with the others in the next, so the new root signed whatever its thief had ordered there | Only the signer that has just been replaced counts. The rest are left out and listed |
| They were kept in silence, though the thief's tokens are good until the restart, which a killed command can put off for long | The command lists them |
