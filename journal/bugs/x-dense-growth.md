# Growth added a subregion that its radio could not serve, and said nothing

**How it showed.** A model tester of the operator's tools gave `levee grow --sensors 70000`. It was taken with no word, though `levee up` and `levee init` warn of over 300.

**Cause.** The warning looked only at the scenario's first subregions.

**Fix.** `levee grow` gives the same warning for those that it adds, before it signs anything.

**Cost.** None.

**Test.** `TestGrowthWarnsOfASubregionThatItsRadioCannotServe`.
