# A new control disk charges a long-silent sensor to more subregions

**Found by** a model that audited the journal.

**How it showed.** A window that was `complete` has a silent gap.

**Cause.** The process has not read the sensor's last report, or that has expired. So the sensor can have been anywhere in its reach.

**What is left.** Once the report has expired, nothing says where the sensor was, and `complete` would be a guess. During a refill the part could be `unavailable`, but that would hide true labels of the present for hours, near every dead sensor. Neither was built.

**Tests.** `TestKnownIssueANewDiskChargesALongSilentSensorToMoreSubregions`.
