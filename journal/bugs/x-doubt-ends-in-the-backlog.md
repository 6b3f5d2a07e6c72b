# The doubt about a captured sensor ended where the backlog stood

**How it showed.** In campaign seed 10300031 the only control process restarted in an outage, while its clock crept back. It then found a sensor's two values in the backlog. The 106 s between that slot and the alarm were `complete`, and not `suspect`. No reading was missing. The campaign found it.

**Cause.** The doubt ran until the process's date. Under a clock that is not in step, that follows the readings as they are read.

**Fix.** It runs until the time that the other servers vouch for, if that is later.

**Cost.** None.

**Test.** `TestASensorThatIsFoundOutInABacklogIsDoubtedUntilThen`.
