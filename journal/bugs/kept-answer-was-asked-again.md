# The kept answer was not the one on the page

**Found** by a model that used the console: kill a storage node, open a note that keeps the answer, restart the node, and save the note.

**How it showed.** A page that was `unavailable` was kept as `complete`, and one with 29 gaps with 2. Where only one subregion's label had changed, the log noted no difference at all.

**Cause.** The note carried the page's query, label and counts, and the control center asked again. [The earlier fix](kept-answer-was-not-what-was-known.md) chose that, since the Authority must not sign what a browser claims.

**The fix.** A query with `keepable=true` also gets a *ticket*: the answer, packed as it would be kept, and signed. The note hands that back, and the control center signs those very bytes together with the action.

| Option | |
|---|---|
| Remember served answers | Memory grows with the viewers, and the other replica has none of them |
| Sign a hash of the text, and take the text back | Cheaper to serve. But a note would upload 2.7 MB for 30,000 rows, which is 22 s at 1 Mbit/s, and up to 32 MB |
| **Sign the packed answer** | No state. The note has 136 KB for those rows, and never over 512 KiB. The dialog knows beforehand what will be cut |

Only the last was built. A query without the parameter costs what it did, and so do streams. One with it takes 0.5 ms more for 2,000 rows, 7 ms for 30,000, and 200 ms to cut 400,000 (`BenchmarkTicket` in `ledger/kept`, on a shared machine). The console asks so only when a person presses Ask or opens a note.

A ticket names its era, since a copy that was restored for practice has the same key. It does not expire: the log says when its answer was served.

**What is left.** A live page is added up from a stream, so no process served it whole. Signing each label would make every stream dearer. The console asks for the page's window when the note is opened, and says so, with the subregions whose labels differ. If that fails, the note cannot be saved with the box ticked.
A note with `shown` still asks again, and the log now always says so.

**Tests.** `TestANoteKeepsTheAnswerThatWasServedAndNotALaterOne`, `TestOnlyATicketThatTheNetworkIssuedOpens`, `TestAnAnswerThatWasAskedAgainNeverPassesForTheOneShown`, and in a browser `TestConsoleKeepsTheVeryAnswerOnThePage`.
