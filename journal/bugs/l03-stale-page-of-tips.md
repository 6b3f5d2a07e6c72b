# L3: a late page of tips stood for a later listing

**How it showed.** With a captured primary and sensor, an answer was `complete` without a reading that both backups held.

**Cause.** Every listing begins with the same fetch. Replies to probes overtook a page, ended its listing and began another, which then took that page. The backup's newer claim was forgotten.

**Fix.** Listings are numbered, and a fetch carries the number. So a page is always newer than the word that began its listing.
A second fault lay beside it: a listing that had to begin again hid all its tips, so a log that kept moving was listed and never fetched. Those tips are now fetched first.

**Not done.** Checking each listing against the digest would refuse an honest primary, whose digest leaves out its unconfirmed batches.

**Cost.** `Fetch` has one more field, so the wire protocol changes.

**Tests.** `TestAFirstPageOfOneListingDoesNotStandForTheNext` and `TestWhatAListingShowedIsFetchedThoughItMustBeginAgain`.

**An independent try** read the paths of late, repeated and secondhand pages, and found none that stands for a later listing. It did find [another way past a backup](x-primary-outruns-its-backup.md). Undoing either fix fails its test.
