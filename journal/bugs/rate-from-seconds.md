# At short periods a rate came from 11 s of readings

**Found by** a model that tested the product.

**How it showed.** The manual says that there is no rate from under a minute.

**Cause.** The least window was four periods, if that was under 2 minutes.

**Fix.** A rate that is shown needs a minute at any period. A `rise` rule keeps its own window.

**What failed.** At first the choice between spots and sensors still went by the short window. It could pick spots whose readings covered under a minute, and so give no rate from 64 s. The console's test showed that.

**Tests.** `TestARateNeedsAMinuteOfReadingsAtAnyPeriod`.
