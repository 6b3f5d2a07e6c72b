# A wiped control process called itself ready before a sound node could call

**Who found it.** The campaign, in seed 65002043, which an [earlier fix](action-behind-a-backlog.md) had made pass.

**How it showed.** The only control process and one of two storage nodes lost their stores. The checker found an acknowledgement missing 17 s later.

**Cause.** Nothing was lost. A trace shows that both nodes had the record, that the lists were marked as in doubt throughout, and that all 34 actions were back 2 s after the breach.

A node can keep to its session with a process that stopped without a word for 11 s. The start allows for that only until the first node calls, and gives the rest 5 s more. Here the first was the node that had restarted too. The process gave up on the sound one, and was ready after 7.6 s with no record at all. The node called about 2 s later.

The first guess, that the record had waited behind a backlog again, was wrong.

**Fix.** A process that has lost its records gives up on no unheard node in its first 11 s. The checker is unchanged.

**Cost.** Beside a node that really is dead, a wiped process is ready up to 6 s later.

**Test.** `TestAWipedProcessIsNotReadyBeforeASoundNodeCanHaveCalled`.
