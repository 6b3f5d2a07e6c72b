# A gap costs once

## The problem

[Counts and sheets](gaps-in-an-outage.md) left a shard making every gap for every overview and every round of a stream, and any report from next door ended all that it had kept of a subregion.

## What was built

A subregion's silent and carried slots are one table, which is brought up to date for the sensors of which there is news. Overviews and streams take it as shared sheets, with their own windows.
