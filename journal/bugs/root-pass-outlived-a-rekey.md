# The root's pass outlived the rekey of a machine that had seen it

**Found** by a model that read the code.

**How it showed.** Every control process is shown the root's pass, which never ended. After a captured one was rekeyed, its thief could still show that pass. So it could read every revision, a new webhook URL too, and bring in a token or a kept answer that it had signed with the Authority's secret.

**Fix.** The pass names how many rekeys of control processes the root knows. One that names fewer than the process knows can only publish what the root has signed, and read those rekeys. A directory that had missed one learns of it that way, and asks again.

**Rejected.** A time limit would let a wrong clock lock the root out. If the process just named the number that it wants, a thief would ask for a later one.

**Cost.** One more request from such a directory. After a control process has been rekeyed, the commands of 0.5.0 cannot change the plan of a network that runs this release.

**Tests.** `TestARekeyOfAControlProcessEndsThePassThatItWasShown` and `TestADirectoryThatMissedARekeyStillLearnsEveryRevision`.
