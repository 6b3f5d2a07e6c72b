# A change of a setting unmade the past of added subregions

Found by a model that tested the operator's tools.

## How it showed

Release 0.3.0 had grown a network, or a backup from the middle of a growth had been restored. The added subregions ran, and were `complete`. After the next `levee settings set`, each of their earlier windows was `unavailable`, as "not begun", beside its own rows. A window that reached their expired readings was `complete` without them.

## Cause

Every change of the plan settles all the amendments before it. A late settlement says that the added sensors have had no keys until now, since keys wait for it. But 0.3.0 made no settlements, and a restore gives out every key without one. The subregion then counted as beginning at the settlement, and the test for expiry looked no further back than that beginning.

## Fix

The reader of the revisions now decides what a settlement shows. It excuses nothing of growth that was made without a turn, or in an earlier era. Only a growth's first settlement counts, where the latest did. Nothing that follows from a settlement is stored, so a network that was spoiled is right again at its first start with this release.

Apart from that, a window that reaches expired time after the subregion's planned start is `unavailable`, whatever is said of keys.

It would have been less code to have the command look at the keys that its directory had given out. That mends no network, and an older copy of the directory does not know.

## Cost

If a growth broke off and was then restored, or broke off under 0.3.0, the slots before its sensors had keys stay gaps. Nothing shows that they were never measured.

No format has changed. Proofs of 0.5.0 still verify. Its verifier refuses a new proof only if the window reaches expired time in which sensors had no keys.

## Tests

`TestSensorsAreKeylessOnlyIfTheirKeysWaitedForTheSettlement`, `TestSettlingTheGrowthOfAnEarlierReleaseChangesNoPastAnswer` and `TestOf`.
