# A text watch dropped what came before its first label

**How it showed.** On a slow link `levee query --watch` gets changes before any label that it can believe. It never printed their `late` entries. A model tester of the clients found it by reading.

**Cause.** It dropped those changes, since the first label brings the whole answer. But no answer has a late entry, nor one that the window has passed meanwhile. The same went for the rows of a new connection's answer that left the window before its first label.

**Fix.** Late entries are printed at once. Like a JSON watch, it keeps what it has not printed, and prints that as `late` if the next label's window has passed it.

**Cost.** It keeps a second set of the window's entries.

**Test.** `TestATextWatchPrintsOnceWhatNoLabelsAnswerHas`.
