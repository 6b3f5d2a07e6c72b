# A confirmed action was listed as pending for half a minute

**Found by** the recorder's drill `mixed`, with seed 77301.

**How it showed.** A note was confirmed, and one replica listed it as `pending` for 35 s.

**Cause,** by the record and the code. The note had gone to both replicas of another shard, of which one could send but not receive. That one filed it too, and the confirmations were lost. It kept the mark for as long as it waited for them, though its holders showed that they had the record.

**Fix.** Once a confirmation is overdue, the holders' claims end the mark, as they do after a restart. An enrolment still waits for its quorum.

**Test.** `TestAnActionWhoseConfirmationsWereLostIsNotPendingOnceStorageHasIt`.
