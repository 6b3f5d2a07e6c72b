# A series' limit beyond all values became the alarm limit

**Found by** a model that tested the product.

**How it showed.** `above=-4000` counted the readings over 80 kPa.

**Cause.** Such a bound excludes no value, and so looked like none.

**Fix.** It is refused, as a bound that excludes every value is.

**Tests.** `TestASeriesRefusesALimitBeyondAllValues`.
