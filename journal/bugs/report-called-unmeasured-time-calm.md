# The report called a time before a stretch was added calm

**Found** by a model that tested history.

**Seen.** For added subregions and a window before their growth, the verdict said that every reading was accounted for.

**Cause.** Steps from before a subregion began are left out, and with none left no doubt was found.

**Fix.** With no step, the verdict says that nothing was measured. That first held only if no subregion had a step, so a report about old ones too was still calm. It now names each that has none.

**Cost.** None.

**Test.** `TestNoTimeCountsBeforeASubregionWasAdded`.
