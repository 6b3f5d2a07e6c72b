# A restore left out a piece, and succeeded

**What went wrong.** One flipped bit in `backup.json` turned the name of piece 4 into that of piece 5. The later entry replaced it, every listed file had the right hash, and the store was built without that piece.

**Why.** Pebble's own files name each other, so a missing one used to show. Pieces do not.

**The fix.** A list that leaves out a piece in its folder counts as damaged, for a restore and for the next backup alike. Other stray files do not matter. The test is `TestABackupWhoseListHasLostAPieceIsNotRestored`.
