# A sensor that walks takes the map's ring along, and loses its rate

**Found by** a model that tested the console.

**The ring.** An alarm's Map button follows the sensor that measured the peak, and the map rings a followed sensor where it was last heard. That may be far from the danger.
The page's address now carries the peak's km, and the map rings that too.

**The rate.** Follow asks for the sensor's series in the subregion of its latest reading. Each subregion fits its own rate, so just past a border there are too few readings for one.
A series of one sensor now fits all its readings, in the subregion of the newest. That works across shards too, since each follows the subregions beyond its ends. It first seemed not to, in a test whose lone sensor was judged too few to speak for a subregion.

**Tests.** `TestAnAlarmsMapRingsWhereThePeakWas` and `TestASensorKeepsItsRateAcrossABorder`.
