# W9: a run of revisions made the whole network unavailable

**How it showed.** With ten revisions a second on a satellite link, 91% of healthy parts were `unavailable`, and a flood's alarm came late.

**Cause.** Pushed batches were dropped until their node had echoed the newest revision, which never happened while revisions came faster than a round trip. Each exchange also listed every revision's id, and filled the link.

**Fix.** A batch is held back only if its sender may have a revision that this process lacks, and that bears on reading: a sensor's revocation, a rekey, a pin, an amendment or a restore.
A note gives the number of its sender's revisions, so a peer that has the same ones and more sends the rest without a list, one portion at a time.

**Cost.** About 16 bytes in each note.

**Tests.** `TestTenRevisionsASecondDelayNoAnswerAndNoAlarm` and `TestOnlyRevisionsThatBearOnReadingHoldBackPushedBatches`.

**An independent try** read what a lost or false note can hold back, and found only its sender's batches. With pushes held back as before, the test of ten revisions a second still passes; `TestOnlyRevisionsThatBearOnReadingHoldBackPushedBatches` guards that half.
