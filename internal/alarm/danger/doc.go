// Package danger judges a subregion's readings by the Authority's rules. The control center asks it about each subregion every second, or every five where a wide flood has opened all its cells.
//
// Every verdict follows from the readings alone. A Tally counts one window by place, and is all that a rule about a
// limit needs. Tallies keep those counts running as readings come and go, so a verdict's cost does not grow with a flood's age.
//
// A rule is met only by readings that are known, and has ceased only if it
// would not be met whatever the missing readings were. In between, nothing changes.
//
// # Where a rule is met
//
// A rule with within opens, for each length that meets it, the cell that has most of that length's readings beyond the
// limit. Any other opens the cells that have its count, or a third as many as the worst. A rise, and readings that have no
// place, open the cell that stands for the whole subregion.
//
// # Borders and added subregions
//
// A length across a border counts for the side that has most of its readings beyond the limit. If that side's rules
// might pass it over, it counts for the other side too. Readings just across then count towards the peak, and towards the step of the cell at the border.
//
// Added subregions get the rules whose pattern takes them in. A scenario's list that runs to the levee's end in
// equal steps, such as 0,2,4 of six, is such a pattern.
//
// # When a rule ends
//
// Missing data never closes or lowers it. A rule ends when all of these have held for 30 s, or for a period if that
// is longer:
//
//   - the readings that are known are under half its threshold;
//   - it would not be met even if every silent slot, and every band that straddles the limit, were beyond the limit.
//     For a rule with within, that includes the other side of a near border;
//   - the subregion is available, at least a third of its usual readings arrive, and some come from the alarm's own
//     place.
//
// A cell closes by itself on the same terms, so that a rule which stands elsewhere in its subregion does not hold it open.
//
// # Rules that displace each other
//
// A list of rules is refused if a later rule of another level, kind or direction displaces one everywhere.
//
// # Carried readings
//
// Carried readings count as a share of all the sensors in service, so dead ones dilute them until they are retired.
// They undo no rule that the logged readings meet while the node works.
package danger
