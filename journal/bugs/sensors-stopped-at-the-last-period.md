# Sensors stopped at the last period

Periods had 24 bits, and a sensor took no reading after the last. That was 16 years after the start at 30 s, and 194 days at 1 s. Nothing warned of it, and no test began with an old network.

Reports now have a [wide form](../no-end-date.md), and `TestAnOldNetworkWorksAsANewOneDoes` crosses the old end.
