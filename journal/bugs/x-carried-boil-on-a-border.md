# In an outage, a boil on a border raised no alarm

**How it showed.** A rule asked for 16 readings within 50 m. In an outage, 26 were carried out of a boil on a border, 15 from one side and 11 from the other, and no alarm opened. A model tester of the core promises found it, on real processes.

**Cause.** Moving sensors' carried readings have no place. They were allowed for within one subregion, but a length across a border counted only placed ones.

**Fix.** Such a length takes both sides' unplaced readings too, if chance does not explain them in two subregions. It counts for the side that has more.

**Cost.** In an outage, two lesser troubles anywhere in neighbouring subregions can together meet a rule with `within`.

**Test.** `TestALengthAcrossABorderIsJudgedByCarriedReadings`.
