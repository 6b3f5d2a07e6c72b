# Where a storm was worst

## The problem

After a storm, `latest` over its window gave 95.6 kPa, where the peak had been 138.5: it ranks only the window's end. The answer took an export and DuckDB, about 15 s for three days of 16 subregions, and lost the labels on the way.

## What a place is

| Option | Against it |
|---|---|
| A length that stands out, as in `latest` | It changes from hour to hour, so nothing can be stored for it, and no other program can check it |
| Each cell of 100 m | A missing reading has a subregion and no cell. One high band would put all five cells in doubt, and a top ten would be two subregions |
| **A subregion, whose figures each name their km or cell** | A second boil in one subregion takes a second question, with `--km` |

## What the figures are

Each had to join from hour to hour without loss, and to be a few lines of SQL over an export.

| Time over the limit | Against it |
|---|---|
| Periods with any reading over | With 1% of calm readings over, that is 18% of the time |
| Periods in which the mean is over | A boil of 30 m and 60 kPa lifts its cell's mean to 68, and never counts |
| The share of readings over, times the window | A calm month gives 7 hours, and a boil of two hours 36 minutes |
| **Periods with a quarter of the cell's readings over** | That boil counts for about three quarters of its time |

These follow from the default values by arithmetic. A quarter is also the share of the default rule for a boil.
A cell is over just if its upper quartile is, so the index keeps each period's quartile, and any other limit needs no segment either.

A rise is the most that a cell's mean gains from one step to a later one. A time's lowest, highest and greatest rise give those of two times together. The steps are the two minutes that rates use.
Means are whole hundredths, so that pages, index and DuckDB agree on ties.

## The index

Two more records for each kind of each sealed hour: the figures, and the quartiles. The index's version did not rise. That would have made every query of history slow after an upgrade, and again after taking it back.
Instead each record has the checksum of its readings, since 0.6.0 would renew an hour's other records and leave these. A start that finds the newest hour without them indexes the history again in the background.

What is missing is counted by the code of a series with one step, so the two cannot differ on a label.

On three shared cores, which also ran the whole network:

| Subregions | Sensors in each | Window | Peaks |
|--:|--:|--:|--:|
| 16 | 200 | 30 d | 0.06 to 0.18 s. DuckDB takes 13.5 s over the export |
| 200 | 10 | 30 d | 0.21 to 0.29 s |
| 200 | 200 | 3 d | 0.27 to 0.36 s |

A month of 200 with 200 sensors each was not timed, since that past takes up to 63 GB.

## Steps of the calendar

Periods count from the network's start, so midnight cuts one in two.

| Option | Against it |
|---|---|
| Shift the steps by whole periods | A day ends up to 30 s from midnight, and no count agrees with pandas |
| A series of its own for each step | Each end unpacks a whole segment under the lock |
| **A list of ends, and a scan of the hour that one cuts** | A segment is read for each end. So steps still count from the network's start unless a zone is given |

Across two shards, pandas grouped 12.8 million exported readings by the days of Amsterdam, Santiago and Lord Howe, by New York's weeks, and by Amsterdam's months and hours. Every count, lowest, mean and highest equalled the series' CSV and Arrow, on days of 23, 23.5, 24.5 and 25 hours too.
