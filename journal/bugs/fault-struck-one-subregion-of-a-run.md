# `levee fault` struck only the first of a run of subregions

Found by a model that tested the sensors.

**How it showed.** `levee fault kill subregion 1-3` said "done", and the sensors of 2 and 3 went on reporting.

**Cause.** A scenario splits a run before the field sees it. The supervisor did not, and the field looks at one subregion.

**Fix.** The supervisor splits it too. On many machines, each subregion goes to the one that runs its sensors. It costs nothing.

**Test.** `TestAFaultStrikesEverySubregionOfARun`.
