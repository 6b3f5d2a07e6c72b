# A4: `rules apply` dropped unknown keys

**How it showed.** A `level: action` that had lost its indentation left a warning. Rules under a second, misspelt heading were never in force.

**Cause.** The file may be a whole scenario, so every key outside `danger` was dropped unread.

**Fix.** The other keys are read as a scenario's, and only then dropped. An unknown one is refused with its line, and a rule's key with the advice to indent it.
A `danger:` with nothing under it, as in a file that was cut short, brought back the default rules. That now takes `danger: []`.

**Cost.** A rules file with keys of its owner's own is refused.

**Test.** `TestARulesFileWithAStrayKeyIsRefusedAtItsLine`.

**An independent try** found that an unindented `name:` was still dropped, as the scenario's name. Straight after a rule it is now refused, in the same test. A whole scenario that has its name there must move it.
