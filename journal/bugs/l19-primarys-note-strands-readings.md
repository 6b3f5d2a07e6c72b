# L19: readings that a cut-off primary had noted went to nobody else

**How it showed.** A tower was down for ten minutes, and one of its nodes was then destroyed. Of 255 readings, 167 never arrived, though both backups were up.

**Cause.** The sensor took the primary's own custody note for a backup's. It never again offered that reading to a backup, and dropped it first when its backlog was full.

**Fix.** The primary's note only puts a reading last in the backlog. Once any node answers, the reading goes to the primary if that is back, and otherwise to a backup. It is given up no sooner than any other.

**Cost.** After an outage that the backups come out of first, such readings cross the radio once more.

**Test.** `TestReadingsThatOnlyALostPrimaryHadNotedReachABackup`.

**An independent try** read the sensor's routes after a note, and found nothing. Undoing the fix fails its test.
