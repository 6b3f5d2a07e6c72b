# W17: carrying was measured only while the relays' budgets were fresh

**How it showed.** The manual said that each alarming reading comes out of an outage, and published 98.6% for nodes without power 21 to 30 subregions from a link. Over seven minutes, 78% came out.

**Cause.** The study timed an outage's first 150 s. The transmit budget is a share of any five minutes, so relays spend what they have saved in that time.

**Fix.** The limit is the radio's, so only the claim could be mended. `levee study sight --seed 7 --apart 60 --for 7m --fault power-loss` shows the busiest relay at exactly its budget of 1.00%, with 100% seen up to 5 subregions from a link, 96% up to 20, and 75% up to 30.
Danger still alarmed everywhere, within 104 s. The manual now gives those figures.

**Cost.** The 75% is three points below the 78% before. One run of each cannot say whether carrying on to a second node (A10) costs that.

**Tests.** That command.
