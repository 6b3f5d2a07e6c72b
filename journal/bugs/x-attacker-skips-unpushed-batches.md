# A subregion stayed unavailable after an attack had overlapped a cut

**How it showed.** A `drop-with-witnesses` attack overlapped a backhaul cut. Over 200 s after both had ended the subregion was still `unavailable`, and its node sent about 400 kB/s. A model tester of the clients found it.

**Cause.** The simulated attacker. It makes its second history from the batches that the honest node inside pushes, and a node whose links have broken pushes none. Those batches were then served unchanged, after a parent that the attacker never showed. The control center searched for that parent again and again.

**Fix.** After a link has broken or opened, the attacker reads the batches that were not pushed, and carries its second history through them.

**What was left alone.** A captured node that withholds a parent keeps its own subregion `unavailable`. The search is rationed at the door, at 500 batches a second that bring nothing new. With batches of about 780 bytes that is the rate which was seen. An honest node serves every branch in order, so a search of its log ends. A longer pause was not added: a backup that brings nothing for 4 s is no longer waited for, and an honest one may be in the middle of a search.

**Cost.** None to the system. An attacker now also cuts reports out of those batches.

**Test.** `TestASubregionIsAnsweredOnceAnAttackAndItsCutsAreOver`.
