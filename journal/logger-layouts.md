# Logger files that were misread

## The problem

Thirteen small files, made up after the habits of real exports, showed three silent misreads and ten refusals or holes with the
wrong cause. Rewriting two clean samples in 131 ways had found none of them: those rewrites change how a table is spelled, and
these files differ in what their tables *are*.

| Misread | Cause |
|---|---|
| `24/03/14` became 24 March 2014 | Year-first was not among the orders, so "the first date that reads only one way" settled the file at once |
| A battery's 12.5 V became pressure | A header without the wanted column was taken for a row of units, and the rows below were read by the header above |
| psi at GMT-04:00 became kPa at UTC | Only a row of units was held against the scenario, not a column's name |

## Decisions

**Date orders are ruled out, not ruled in.** Each row strikes the orders that cannot read it, and the survivors must agree on every
row. The price is that most day-first files with two-digit years now need `date_order`. Choosing the order that makes the steps most
even would spare that, but a file of one day gives it nothing to go on, and a wrong year is silent. `14-Mar-24` stays day-first,
because spreadsheets write it by default.

**A file is a list of sections.** Any row that names the time column begins one. A section without the wanted column is passed over,
which is also what a USGS file of two sites needs. If the time column is renamed as well, the new header cannot be told from a note,
so rows after it are refused.

**An empty cell is missing only if the row is this instrument's.** Three rules were weighed:

| Rule | Fails on |
|---|---|
| Every empty cell is missing (the old rule) | A barometer's own row ends the well's value |
| An empty cell before the next step is due is not missing | `5, empty, 6`: the step is estimated from the rows with values, so the hole vanishes |
| The row fills a column that this instrument mostly leaves empty, or most values are followed by an empty cell | [A status beside the empty cell](bugs/x-empty-cell-beside-a-status.md), which has a rule of its own |

**Holes are samples.** The hold used to be applied by the simulator, so `scenario replay` could not show where it lapsed. The reader now
inserts a missing sample there, and the simulator, the barometer and `replay` all read one series. The step is local: the longer of
the medians of up to nine intervals on each side, or the row's own interval if it comes twice running. One median for the file
silenced a daily series as soon as an hourly week outnumbered it.

**A unit in a name is trusted by its form.** Set off by commas or brackets, it always counts. Among other words it counts only if it is of the
right kind, follows no number, and is not `in`: otherwise `moisture 10 cm` and `P_in` would be refused.

At first only exact spellings and last words counted, and six more files were misread by a factor of three or by ten hours: `(ft H2O)`, `[mNAP]`, a
`UNIT: m` line above the table, `UTC+10.0`. A longer list of spellings would have missed the next one. A name is now reduced before it is looked up (Unicode
forms, spaces, plurals, and a water column or datum after a length), any word counts, and an offset from UTC that cannot be read is a refusal. The errors are
unequal: a wrong refusal costs `scale: 1`, and a missed unit costs the whole run. The same rule found the unit in the comments of a real USGS file, which had gone unchecked.

**Spaces do not separate columns.** Reading them is easy, but an empty cell moves every later one into another column, silently.

**A row is limited to 1 MiB.** The limit on the file did not bound memory: a 60 MB row of commas is 60 million cells, each with a string
header and a position.
