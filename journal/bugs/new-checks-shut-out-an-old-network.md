# A new check of a logger's heading shut out an old network

**Found by** a model that tested the operator's tools.

**How it showed.** A network that 0.5.0 had made replayed a column called `Pore (Ems)`. `levee upgrade` refused it, and this release could not start it, since `Ems` looks like an unknown unit.

**Cause.** A directory's scenario was checked like a new one, so every check that a release added could stop a network that had been running. Newly known spellings, such as `m3 m-3`, did the same where they contradicted the scenario.

**Fix.** A scenario is loaded either for a new network or for an established one: a directory's own, or the one that a service names to `levee up` at each start. An established one is spared the checks that were added since. A file that is refused is read again with the spellings of 0.5.0, and stops the network only if it is refused then too.

**A failed try.** At first a heading stopped it only for a unit under its first name, such as `psi`. A model that tested that fix had `psig`, `mH2O` and `mbar` read as kPa, which 0.5.0 refused.

**Cost.** Such a network goes on with the unit that its scenario gives, right or wrong. A file that is put in the place of its own is checked less strictly. `levee scenario replay` applies every check.

**Tests.** `TestAnEstablishedNetworkIsSparedOnlyTheRefusalsThatAreNew`, `TestAnEstablishedNetworkKeepsTheHeadingsThatItBeganWith`, `TestANetworkOpensThoughANewOneWithItsScenarioIsRefused`.
