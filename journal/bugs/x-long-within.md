# A rule with a long `within` did not cross borders

**How it showed.** A rule with `within: 300` among 200 m subregions was confirmed. A boil on a border met it, and no alarm opened. A model tester of the clients found it, on real processes.

**Cause.** A length was cut to one subregion's cells, which also stood for a rule with no `within`. Those look at no neighbour.

**Fix.** A rule keeps its true length for the borders, up to two subregions. A longer one could lie in three, so `apply` refuses any over one subregion's length. A stored list or a scenario must still start, and is judged over two.

**Cost.** Such a list can no longer be applied as it is.

**Tests.** `TestALengthOfASubregionOrMoreCrossesBordersToo`, `TestALengthThatCouldLieInThreeSubregionsIsRefused`.
