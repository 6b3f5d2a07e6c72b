# Ordinary accidents

Each was repeated on real processes with the build of `7cfea8b`, and again after its fix.

## Idle callers

With `ulimit -n 1024`, 1,100 idle connections killed a control process of 20 subregions after half a minute, when Pebble next made a table. A
first try with four tiny subregions did not, since nothing was flushed; it showed instead that a query got no answer for 15 s, and that the
supervisor's own port could be filled too.

A listener that stops accepting at a limit saves the store, but still lets idle callers lock everyone out. So a new caller displaces the
oldest one that is doing nothing. Callers that never asked anything and callers between requests are kept in two lists, and the longer one
gives way, so a flood of one sort leaves the other alone. With 4,400 connections held on four ports, a query was answered at once.

## Why a process stopped

The supervisor took the last line of the process's log. On a really full disk that line is never written, so all it could say was "exit
status 1"; the `fill-disk` fault had hidden this, since it spares the log. A process now says its last words on its pipe.

## Shares

Every share listed every machine. With 200 subregions, 500, 1,000 and 2,000 machines took 53, 96 and 266 MB. Hard links to one list would
have hidden that from `du` and nothing else. A share now lists the machines that it calls, each with its place in the whole list: 41, 44
and 52 MB, of which 37 are sensors' keys.

## Signals

Only commands that watched their context stopped on the first SIGTERM; `init` ran on for 13 s and then succeeded. Passing the context into every
reader and loop would leave the next command to forget it. The program now ends a second after the signal whatever the command is doing, and
the four that have something to clean up get longer.

## Pebble's scheduler

The scheduler meant for tests had been chosen because the default wakes ten times a second. With the default and the slow-disk checks, an idle
store uses 1.3 ms of CPU a second, so a quarter of a core for 200. One of our own would have to follow the locking rules of an experimental
interface, and was not written then. It has been since: see [query speed](query-speed.md#ingest).

## The token in the console's address

Printing it only on a terminal would have broken scripts that read the address from a trial run on loopback. It is left out wherever the run
looks like a service instead.
