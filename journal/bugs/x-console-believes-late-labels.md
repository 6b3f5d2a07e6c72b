# The console believed a label however late it came

**How it showed.** Over a link that is slower than its stream, labels keep coming, each older than the last. The console showed each as the present, so `complete` could outlive a node by any time. A model tester found it by comparing the console with the Go client.

**Cause.** The console timed only the pause between labels.

**Fix.** It has the Go client's rule. A label that comes 1.5 s later than the promptest shows as `unavailable`, and so does a first answer that took that long. At 8 s behind, the page begins a new stream.

**Cost.** On such a link the page says `unavailable` more often. Its rows still show.

**Test.** `TestConsoleShowsNothingOldAsPresent`, "a late label is not believed".
