# A page that was changed after it was dropped

**What went wrong.** The sealer drops a page that says nothing, but it stays on the disk until the next checkpoint. A reading that came for that period in between
was put into the disk's copy, and the period was not listed as having a page again. The reading was then never sealed. Once its hour had a segment, a query that read
the hour's summary left the reading out, and could say `complete`.

It takes an empty page, which only a denial for a slot without a note makes. It was not seen on real processes.

**How it was found.** `TestAnswersMatchAPlainModel` failed as soon as the index answered for parts of an hour too. Before, its short windows always read the pages.

**The fix.** `edit` lists every page that it makes dirty, wherever that came from. `TestAReadingIsSealedThoughItsPageWasJustDropped` fails without it.
