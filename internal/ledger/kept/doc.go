// Package kept is the signed answer that goes with an operator's action: how it is asked, packed, stored and compared between disks.
//
// Invariants:
//   - The signature covers the action, the time of taking and every entry, so no answer can pass for another action's.
//   - The Authority signs only an answer that a control process made. A client can hand one back only in its ticket.
//   - A label is only ever copied from a query's answer.
//   - What a store has depends only on the set of records that it was given.
//
// # What an action keeps
//
// An alarm asks for alarming pressure. A danger asks for the readings beyond its rules' limit, and a late one looks
// back up to a day, or at the day of its peak if that is older.
package kept
