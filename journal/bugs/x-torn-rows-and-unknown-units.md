# Torn last rows and unknown units were still read

**How it showed.** A model tester of the fixes had a last row of `8` read as 8 kPa, in files with a `-9999` or without trailing zeros. A column of units was ignored if it said `ksf`, was named `unit_level`, or stood before each value.

**Cause.** One earlier short cell turned the check of the last row off. An unknown unit counted as none. A column of units was sought only after the value, and with its subject first.

**Fix.** A last row with no line end is refused if it has fewer decimals than any other measurement, unless the rest could not change it by more than 0.01 kPa. Among whole numbers it is refused if it is shorter than the one before, and under half of it.
A cell in a column of units must be the scenario's unit, or a word for none. Of several such columns the one on the table's own side counts, and both if that side is not plain.

**Cost.** A whole last row such as `53` after `51.25` is refused until it has a line end. A column named `unit` that is about something else needs `scale: 1`.

**Tests.** `TestAFileIsReadRightOrRefused`.

**Other tries, and what is left.** Refusing every last row without a line end refuses most typed files. A file's only row looks like any other number.

## Torn, and then ended

**How it showed.** Reading the fix showed that a row was still read if the logger had started again and ended the line.

**Fix.** A row that ends in its measurement is refused in three cases. It is a whole number under half of its neighbours, which further digits would bring within a tenth of them. It is the beginning of one of the file's negative codes.
Or it has fewer decimals than its neighbours, in a file that keeps trailing zeros. A sign does not count in a file where whole rows look the same as often.
None of 28 columns of three real loggers' files is refused. Of 124 random tears in them that changed a value by 1 or more, 121 are.

**Cost.** A true dip such as `8` between `85` and `86` must be written `8.0`. One trailing zero at first showed a fixed format, which refused a typed `53` after `51.0`. It now takes four for each short row.

**Tests.** `TestARowThatWasTornAndThenEndedIsRefused`, `TestAShortMeasurementThatNoTearExplainsIsRead`.

**No fix is possible for the rest.** A logger that drops trailing zeros writes `85` for 85.0, and those are the very bytes of 85.7 torn. The same holds for a tear in a column whose true values jump as far.
`TestKnownIssueARowThatIsTornInItsDecimalsAndThenEndedCanBeRead` shows it.

## An unknown unit in a heading

**How it showed.** `Pore (tsf)` was read in the scenario's kPa, and so was a column with `Hz` in the row of units.

**Fix.** If nothing else gives the unit, a word that stands where units do, and is short or has a divisor, is refused as an unknown one. Labels such as `PZ3`, and common words such as `avg` and `toe`, are not. A list of more units would never be whole, and would fail in silence.

**Cost.** A short name in brackets, such as `(Ems)`, needs `scale: 1`.

**Still open.** Any part of a name such as `Pore_tsf` may be a place, so to refuse it would refuse most files: `TestKnownIssueAnUnknownUnitThatIsPartOfANameIsPassedOver`.
