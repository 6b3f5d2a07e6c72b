# A restart of the sensors' process forgot every rekey

**Who found it.** A model that read the code, as [what an earlier fix had left](n16-old-keys-and-false-addresses.md).

**How it showed.** In a test, a sensor in a new process let go of its readings for receipts under a key that had been replaced.

**Cause.** What a sensor had learnt of rekeys outlasted its reboot only in the memory of the process that simulates it.

**Fix.** It is in the sensor's flash, as one page for each rekeyed node. So it outlasts a kill, a move and an upgrade.

**Cost.** 256 bytes of flash for each such node. A full flash gives up a page of readings for it, and counts them. 0.5.0 takes the page for an empty one, and erases it.

**Tests.** `TestARebootedSensorStillRefusesAReplacedKey`, now also in a new process, and `TestARekeyOutlastsAFullFlashAndAPowerCut`.
