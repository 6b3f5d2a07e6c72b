# A captured primary could have its honest backup disbelieved

**How it showed.** A replica lacked batches that a backup had, and that the primary did not name. The subregion was available for 12 to 33 s with them unread, so a stored reading could be missing from a `complete` answer.

**Cause.** A backup is believed for 12 s without a new batch. The primary could send each portion itself, just before the backup's reply arrived. Or it forked deep in a long chain, so that the search for the fork passed many portions that were held.

**Fix.** A reply that brings nothing new counts as a delivery if the backup has shown that it was ahead: the tip that it named has turned out to be a batch, or it has sent a later batch that is still lacking.
After a reply of held batches it is asked for its tip itself. Two slow replies would take too long, so one full portion counts on credit, until that tip is held.

**Not done.** Counting every such reply would let a liar hold each fetch back, and repeat what the primary has logged meanwhile.

**Cost.** One more fetch, of one batch, when two holders race on a chain. In a subregion that logs over 96 KiB in 20 s, a liar can use the credit once, for up to 16 s more. A default subregion logs about a sixth of that.

**Tests.** `TestAPrimaryThatOutrunsItsBackupDoesNotGetItDisbelieved`, `TestABackupIsBelievedOnItsWayToADeepFork` and `TestRepeatingWhatThePrimaryHasJustSentIsNoDelivery`.

**Who found it.** A model that tried to break the fix of L3 found it.
