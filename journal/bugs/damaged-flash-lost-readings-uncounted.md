# Damaged flash lost readings without counting them

**What went wrong.** A record's marks have no checksum, and one bit of them meant "has its receipt". So one flipped bit let go of a reading. Also, a record that failed its checksum was passed over, and counted only at the next boot. A page that had turned to zeros was never counted.

**Fix.** Only all eight bits release a reading. Any other damage to the marks changes just when it is sent. A record that fails its checksum is counted at the sensor's next reading.

**What is left.** Nothing counts pages that vanish while the sensor is off, as when the simulator's file is cut short or a page's owner is damaged. Their slots stay gaps.

**Tests.** `TestDamagedMarksReleaseNoReading`, `TestDamageIsCountedWithNoReboot`.
