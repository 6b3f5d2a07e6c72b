# A restart undid the clear of a silence alarm

**How it showed.** An operator cleared the alarm for five dead sensors, and a replica was restarted. A new alarm opened for the same five. A model tester of the core found it, on real processes.

**Cause.** Only a process's memory of having raised the finding kept it from raising it again.

**Fix.** At its first look, a process takes a silence that was cleared for one that it has raised. More sensors still ask again.

**Cost.** None.

**Test.** `TestARestartUndoesNoClearOfASilenceAndHidesNoLaterOne`.
