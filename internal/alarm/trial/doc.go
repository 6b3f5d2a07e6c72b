// Package trial tries danger rules on the past, and gives the alarms that they would have raised. It records nothing.
//
// Whether a rule is met, in which cells, and whether it has ended are all for package danger to say, as they are in
// the present. This only walks through the time, an hour at once. It first asks the ledger a plain query for the values that
// the rules count. That gives the label and the gaps, and shows where no rule can be met. Only the rest is read in full.
//
// It differs from what really happened in three ways. Every reading counts at its own time, however late it came.
// Nobody clears an alarm. And a carried band is taken to come from among all the sensors in service, with none known to be dead.
//
// See journal/trying-rules.md.
package trial
