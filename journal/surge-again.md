# The surge again

## The questions, written before the runs

[The first run at full size](surge-at-full-size.md) led to five changes, which no run with separate machines has tried, and left the crowd as it was.

1. **Five shards on 26 machines.** Do flooded shards now hold while their links are out, and does the national stream keep its labels? Where does a staff query's time go in the crowd? One machine cannot say, since its load takes the cores that it measures.
