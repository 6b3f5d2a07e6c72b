# A command whose output was lost exited with 0

**Found** by a model that tested the command line.

**Seen.** `levee alarms > /dev/full` printed nothing, and had status 0.

**Cause.** Most commands do not check what they print.

**Fix.** The first failed write is remembered, and fails any command but `levee up`.

**Cost.** None.

**Test.** `TestACommandWhoseOutputIsLostFails`.
