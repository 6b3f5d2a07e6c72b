# Changing a network, and locking out a node

## The problem

Levee could prove a capture and then do nothing. A proven sensor that was retired came back as soon as it was heard, a replacement storage machine got the
stolen one's keys, and the log's `by` was whatever the caller typed. Control replicas have no consensus, and adding one for a few changes a month would make
each of them wait for a majority, just when a flood has split the network.

## One set, no agreement

Revisions are a grow-only set, and each kind of change says how two combine. The options were weighed on paper; only the last was built.

| Way | Why not, or why |
|---|---|
| Records in the office logs | A log is per subregion. A token concerns all, and a storage node would have to trust a peer in order to learn whom to trust |
| A chain in which each revision names the one before | Two operators on two sides of a partition make a fork, and one of them loses a change that was confirmed. Losing a revocation is the worst outcome |
| A set, numbered one past the highest known | Nothing is lost. The number only orders what must be ordered: a token's name that is used again |

Rekeys commute because keys follow from the root and a generation: two operators make the same keys. That also makes every step repeatable after a power cut.
The root is the CA's key, since it was the only secret that no process held and whose public half every node of the first release already had.

A node that has just started hears two peers before it trusts one. Waiting for a control process instead would stop acknowledgements whenever the control center
is down, and a stolen control machine could still answer first.

## Pins

The plain design is to pin the heads in the rekey itself. It loses readings: a backup may have confirmed a batch that the control center has not read, and a backup
that is cut off goes on confirming for the thief. `TestWhatACutOffBackupConfirmedUnderTheOldKeyIsKept` is that case. Having the new primary log those reports again
was considered, but the backup's copy would then hold batches that nobody else may, and copies are compared by their tips. So pins add up, and each backup gets one
last reading after it is known to refuse the old key.

A hash chain is checked backwards and fetched forwards, so a control process with an empty disk cannot tell a rival from the true batch until it reaches the pinned head.
A captured backup can use that moment. Refusing the rival afterwards would leave copies that never agree, so a control process pins whatever it holds, and forks under
a replaced key accuse nobody. The batches can carry only what sensors made.

## Receipt keys

Sending each sensor a wrapped key would cost airtime and a protocol for those that miss it. Instead the pair key of generation *g* comes from the sensor's own key, and
the new node is handed a table. A receipt that fails is tried against later generations, and one that passes proves the rekey. The price is a limit of 15 rekeys a node,
and at most 9 of a tag's 64 bits. A sensor sees only the preferred backup's share, so a primary turns to a backup that has been rekeyed.

## Sensors

"Logged afterwards" cannot go by time, which the sensor chooses, nor by when one replica heard of it. It goes by log positions. A replica that hears late has already shown
more, so it widens the positions rather than take rows back. It marks that in its store: otherwise each restart would widen them again and let the sensor back in.

## What went wrong

- Publishing a root-signed revision first needed no token, so that a lost token could be replaced. Then anyone could make a control process read 4 MB and check signatures.
  The root now shows a pass under a certificate of its own.
- A token that was rotated while the network was stopped was in `cluster.json` and in no process, which locked the operator out. Found by rekeying a directory of the first release. Processes now read the root's file if it is beside them.
- Rekeying a control process rotates the built-in tokens, which control processes had used to call each other. They now use passes, and a client that read `cluster.json` reads it again on a 401.
- The first simulated thief struck in the same instant as the rekey, before any node could know, and so made a real fork under a key that still counted. It now starts up to 3 s later, and then never stops.
- Campaign seed 40 failed because the checker expected a control process that was locked out, and not yet replaced, to keep up with the operator log. The truth log now has that time as a fault.
