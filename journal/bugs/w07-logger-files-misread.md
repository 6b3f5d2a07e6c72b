# W7: logger files were misread in silence

**How it showed.** A missing code with a decimal comma was read as 999.9 kPa, a torn row as 8 kPa, and units were ignored if they stood in a column, as `barg`, or after "Abs.".

**Cause.** Codes were parsed only with a point. A short row was taken as whole. Units were sought only in headings, by exact words.

**Fix.** A code is parsed in the file's own format too. A row that ends in its measurement while most go on is refused with its line, as is a last row with neither a line end nor the others' decimals.
Each row's cell in a column of units is held against the scenario. Gauge and absolute suffixes are understood after any unit of pressure.

**Cost.** Files that were misread are now refused.

**Tests.** `TestAFileIsReadRightOrRefused`.

**Other tries, and what is left.** A row that is torn within its last column, and then ended, looks like any other number, and is still read.
A first rule for last rows refused a file that ended in a typed `53` after `51.25`. Keeping it to files with a fixed number of decimals [let torn rows through](x-torn-rows-and-unknown-units.md).
