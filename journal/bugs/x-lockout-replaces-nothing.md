# A rotation or rekey from an older copy of the authority replaced nothing

**How it showed.** One copy had rotated the operator's token and rekeyed a node. An older one did so again while the control center was out of reach, and `levee revisions publish` then exited with 0. The stolen token and keys still worked. A model tester of the operator's tools found it, on real processes.

**Cause.** A secret follows from the root and its generation, and the older copy took the next generation that it knew of. That was the one in use.

**Fix.** The directory lists each lock-out that it signs. Once they are published, it reads the network's revisions, and fails for each whose generation another revision has too. The entry stays until the command has been given again.

**Cost.** One more request, and a small file. Of two operators who rekey one process at the same moment, either may be told to do so again.

**Not chosen.** To sign the next generation unasked would change keys that the operator has already taken to a machine.

**Test.** `TestALockoutFromAnOlderCopyIsNotConfirmedIfItReplacesNothing`, on real processes.
