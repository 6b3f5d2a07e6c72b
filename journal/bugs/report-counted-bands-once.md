# A report could have more readings over the limit than in all

**Found** by the seeded test that holds every view against the plain query.

**Seen.** In "176 readings above 80 kPa, of 1779", the first figure had readings that are known only by their band, and the second did not. In an outage those can be all.

**Fix.** Both have them.

**Test.** `TestEveryViewAgreesWithThePlainQuery`.
