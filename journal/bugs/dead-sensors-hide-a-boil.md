# Dead sensors' old values hid a boil from `latest`

**Found by** a model that tested the clients and alarms.

**How it showed.** 60% of a subregion's sensors died in a calm. A later boil was no place of its own, and a calm subregion ranked first.

**Cause.** Silent sensors count when a subregion is divided, so that a drowned boil stays a place. Their calm values outvoted the living.

**Fix.** A silent sensor's calm value does not count within 15 m of one that reports.

**Tests.** `TestDeadSensorsOldValuesHideNoNewBoil`.
