# A process did not start, since a file that had just been replaced seemed damaged

**How it showed.** In the drill `grow-spares`, with seed 88104 on a starved machine, a restarted control process said that `network.json` did not match its checksum, and stayed down. Both files were sound.

**Cause.** The file and its checksum are read one after the other. A replacement in between pairs the old file with the new checksum. That is known by reading, and the test gives the same message.

**Fix.** A mismatch counts only if the file is still what was read. Otherwise it is read again.

**Cost.** One more read of a damaged file.

**Test.** `TestAFileThatIsReplacedWhileItIsReadIsNotDamaged`.
