# Torn last rows and unknown units were still read

**How it showed.** A model tester of the fixes had a last row of `8` read as 8 kPa, in files with a `-9999` or without trailing zeros. A column of units was ignored if it said `ksf`, was named `unit_level`, or stood before each value.

**Cause.** One earlier short cell turned the check of the last row off. An unknown unit counted as none. A column of units was sought only after the value, and with its subject first.

**Fix.** A last row with no line end is refused if it has fewer decimals than any other measurement, unless the rest could not change it by more than 0.01 kPa. Among whole numbers it is refused if it is shorter than the one before, and under half of it.
A cell in a column of units must be the scenario's unit, or a word for none. Of several such columns the one on the table's own side counts, and both if that side is not plain.

**Cost.** A whole last row such as `53` after `51.25` is refused until it has a line end. A column named `unit` that is about something else needs `scale: 1`.

**Tests.** `TestAFileIsReadRightOrRefused`.

**Other tries, and what is left.** Refusing every last row without a line end refuses most typed files. A row that is torn and then ended, or that is the file's only one, looks like any other number.
An unknown word in a heading or a title may be no unit at all, and is still passed over.
