// Package ledger accounts for every slot that the roster owes. It checks each report's tags once, and
// then knows each slot as delivered, witnessed only or silent.
//
// A page has what is known of one subregion in one period: rows for the readings that were delivered,
// and notes for those that are missing or were withheld. A track lists the periods in which one sensor
// was heard. Where the logs have been sealed, segments stand in for pages: see history.
//
// Invariants:
//   - Silence is the default. A slot leaves it only on authentic evidence, so losing evidence can cost
//     an answer its `complete` but never earn it one.
//   - The ledger can be rebuilt from the logs and segments, in any order, any number of times.
//   - Tracks and pages are saved in one write, and a page that should exist and does not is damage.
//
// # What queries leave for each other
//
// Taking in a reading only withdraws what it makes stale. The next query that needs it works it out again.
//
//   - excerpts.go: A block's rare rows, and each page's count of the common ones.
//   - gap_view.go: A subregion's silent and carried slots.
//   - position.go: Where a note's sensor was.
//   - view.go: What holds back its watermark, and the silences that a series counts.
//   - recent_series.go and step_rates.go: Each period's sums, and each step's rate.
//   - ratings.go: The present rates of a subregion's places.
//   - latest_findings.go: Each sensor's newest reading. Package latest keeps the places that follow from those.
//
// None of these has a label. Each query gives its own, after its own probes.
//
// # What a query reads of a sealed hour
//
// A control process indexes each sealed hour. A query reads the hour's summary, which has its totals and gaps, and
// then the least that will do:
//
//   - Give steps of an hour or more, or find that no value matches: Nothing more.
//   - Give shorter steps: Each period's totals.
//   - Give its peak, time over and rise: A record of those, and for another limit than the network's, each cell's quartiles.
//   - Count the readings in any range: A histogram.
//   - List rows that are among the hour's highest or lowest 2.5%: Those rows.
//   - List other rows, give a series or peaks of some sensors or km, or end a step within a period: The segment, of which it decodes only the wanted
//     sensors.
//
// # Where a silent sensor can have been
//
// A silent slot is charged to every subregion where its sensor can have been. A digest places it only in a
// subregion, so what was heard beyond a digest counts too, until it expires.
package ledger
