# L12: an honest survivor was proven a cheat

**How it showed.** After a restore from before a growth, a survivor signed for the rows of added spares, which the control center could not find in its log. Sensors that had witnessed those spares were suspected of false tags.

**Cause.** A log's index is made under the plan of the day. And a witness record of a sensor that the plan lacks counts as false, with all that share its tag.

**Fix.** A node makes its index again when it [joins an era](l10-lost-era-horizon.md), under that era's plan, and answers only inquiries of the era that it is in. So the audit is as strict as before.
Records that name an impossible slot are not held against a report that was taken before the restore, or in the hour after it.

Testing that showed a loss. A segment with such a sensor was taken for one of a later plan, and never read, so all its other readings were gaps. Such slots from before the restore are now passed over, and the rest is read.

**Cost.** A survivor restarts once, and reads its unsealed batches. An inquiry has one more field after a restore. The added sensors' readings are not restored.

**Tests.** `TestNobodyIsAccusedOfTheSensorsThatASurvivorKnewAndTheBackupLacks`, `TestASurvivorsSegmentsCountThoughTheyTellOfSensorsThatTheBackupLacks`.

**An independent try** grew the restored network so that the lost one's added ids went to other subregions, before and after a survivor's return. Nobody was accused, and no old reading was shown for a new sensor: `TestTheLostNetworksAddedSensorsAreNotThoseOfALaterGrowth`.
