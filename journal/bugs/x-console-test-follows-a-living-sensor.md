# The console's test could follow a living sensor, and wait for it to be silent

**How it showed.** `TestConsole` failed once in CI, on a machine that also ran the audit's drills.

**Cause.** It followed the first sensor in the list of silent ones. That was sensor 44, which was alive, had been unheard for a moment, and was reporting again when the page looked it up.

**Fix.** It follows one of the six that its scenario kills. What it then demands of the page is as before.

**Cost.** None in the product.

**Test.** The step `buttonsLeadToThePlace` of `TestConsole`.
