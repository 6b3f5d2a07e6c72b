# A survivor made a window `complete` without the sensors that its network had added

**How it showed.** A network grew after its backup, was lost, and was restored. Once a survivor had joined, a window from after the growth was `complete`, with 48 of its 62 stored readings. A model tester of the operator's tools found it, on real processes, for added spares and for an added subregion.

**Cause.** The lost network's growth is void, so the restored plan owes no slot for those sensors. The survivor filled every slot that is owed.

**Fix.** The void growth still says when it began, and where its sensors could go. From then until the restore, a part there that would be `complete` is `unavailable`, with its rows and that reason.
A node also keeps the growths in its store, so that they come with a store that is handed to a namesake.

**Not chosen.** To take the readings back would need two rosters for one id, since the restored network gives those ids out again. To make every such part `unavailable` would take away the label of "the last ten minutes" after a restore, which has the outage's gaps anyway.

**Cost.** Those windows are never `complete`, even if no added spare was ever used. One stored key on a storage node, and two optional fields in a proof.

**Test.** `TestAWindowInWhichALostNetworkHadMoreSensorsIsNeverComplete`.
