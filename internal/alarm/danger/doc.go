// Package danger judges a subregion's readings by the Authority's rules. The control center asks it about each subregion every second.
//
// Every verdict follows from the readings and the earlier asks alone. A Tally counts one window by place, and is all that a rule
// about a limit needs. Tallies keep those counts running as readings come and go, so a verdict's cost does not grow with a flood's age.
//
// A rule is met only by readings that are known, and has ceased only if it
// would not be met whatever the missing readings were. In between, nothing changes.
//
// # What an ask covers
//
// An ask covers the readings that are:
//
//   - of the same measure and direction (above, below or rising), under rules up to its own level;
//   - in the 25 m strips where it showed the rule to be met, and those beside them in its km that were half way there;
//   - until the strip's spell ends. That is 30 s after it and its neighbours last had two readings beyond the limit in
//     2 minutes, or in the rule's window if that is longer. An outage, a stop and a restore end it too;
//   - until the strip has had a calm: 30 s, and a period, under half of each rule that is as grave;
//   - until the strip flares: the share of its readings that are beyond the limit grows by more than chance explains,
//     from under the rule's share or to two and a half times what it has been for some minutes;
//   - under a rule with within, until readings that are carried without a place grow by half in number, and by more
//     than chance explains, from under a quarter of the subregion's;
//   - after an hour, only where the rule has been met in the last hour;
//   - less than remind after it, which is 30 minutes by default. When one subregion reminds, so do those that are
//     half way there.
//
// A reading with no place is covered only by an ask about the whole subregion, under the same rule or one for a
// larger share. So a danger may ask once more as an outage begins.
//
// While an alarm stands, a single reading asks too if it is half as far again as the limit, and:
//
//   - no ask of its spell has shown a value within a half of it; or
//   - it is one of the four highest sensors, and half as high again as the one that had that rank; or
//   - its own sensor has risen by half, far below the peak. So captured sensors that claim huge values hide no
//     growth. Sensors that walk into a boil rise just so, so this asks about one size only every 30 minutes.
//
// # Borders and added subregions
//
// A length across a border counts for the side that has most of its readings beyond the limit. If that side's rules
// might pass it over, it counts for the other side too. Readings just across count towards the peak and growth,
// unless their side has such an alarm itself.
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
// # Rules that displace each other
//
// A list of rules is refused if a later rule of another level, kind or direction displaces one everywhere.
//
// # Carried readings
//
// Carried readings count as a share of all the sensors in service, so dead ones dilute them until they are retired.
// They undo no rule that the logged readings meet while the node works.
package danger
