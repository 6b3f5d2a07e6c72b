# W18: a cell's distance could lie in the next cell

**How it showed.** With subregions of exactly 256 m, the danger rules placed a witnessed reading a metre too far east.

**Cause.** `KM` rounds a cell's middle to the metre, which is then the cell's end.

**Fix.** `Cell` first asks whether the distance is that of the cell before. `KM` is unchanged, since answers and proofs hold it. It costs nothing.

**Test.** `TestACellsKMLiesInThatCell`.
