package check

import (
	"fmt"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// spreadTime is how long one control replica's news may take to reach another.
const spreadTime = 15 * second

// record is an alarm, acknowledgement, proof or operator action that was shown.
type record struct {
	// subregion is whose storage nodes keep it, or -1 if that is not known.
	subregion int
	// among is, for an action on an alarm, the alarm's subregions. Any one of them may be alone in keeping it.
	among []int
	// inAll is set for an alarm's first action in a network of one shard. Only a repeat can be for some of its subregions alone.
	inAll bool
	// shown holds when each control process last showed it.
	shown map[int]api.Time
	// owed is when it was first shown while it could spread, or zero.
	owed api.Time
}

// keptWhere reports whether the record is sure to be kept in a subregion that passes a test.
func (r *record) keptWhere(such func(s int) bool) bool {
	if r.inAll {
		return slices.ContainsFunc(r.among, such)
	}
	return such(r.subregion) && !slices.ContainsFunc(r.among, func(s int) bool { return !such(s) })
}

// readable reports whether a control process that lacks an owed record could have read it by a moment.
func (r *record) readable(h *history, control int, at api.Time) bool {
	since, elsewhere := interval{r.owed, at}, r.shownElsewhere(control, at)
	return r.keptWhere(func(s int) bool { return h.spreads(s, at, true) && (elsewhere || !h.onlyOutOfReach(s, since)) }) &&
		(elsewhere || !h.lostEverywhere(r.subregion, since))
}

// shownElsewhere reports whether another control process has just shown the record, which is then not lost.
func (r *record) shownElsewhere(control int, at api.Time) bool {
	for other, last := range r.shown {
		if other != control && last >= at-second {
			return true
		}
	}
	return false
}

// recordsIn describes an Observation's records, and gives each one's subregion.
// An alarm is described by kind and place, since its id may change as it is grouped.
func (j *judge) recordsIn(o *loadgen.Observation, known map[string]*record) map[string]int {
	records, places := map[string]int{}, map[string]int{}
	// A pending action claims to be on one disk only.
	pending := func(a api.Action) bool {
		a.Pending = true
		return slices.Contains(o.Actions, a)
	}
	for _, alarm := range o.Alarms {
		if len(covered(&alarm)) == 0 && j.liesElsewhere(o, &alarm) {
			continue
		}
		if len(covered(&alarm)) == 0 {
			places[alarm.ID], j.aboutProcess[alarm.ID] = -1, alarm.Kind
		}
		// One about a process may since have joined an incident that has subregions.
		for _, id := range append([]string{alarm.ID}, alarm.Includes...) {
			if kind, was := j.aboutProcess[id]; was {
				records[fmt.Sprintf("a %s alarm about a process", kind)] = -1
			}
		}
		for _, s := range covered(&alarm) {
			if !j.history.scope.Contains(s) {
				continue
			}
			places[alarm.ID] = s
			kind := alarm.Kind
			if kind == api.ControlDown && alarm.Closed == nil && len(alarm.Subregions) == 0 { // a node-down whose storage nodes have recovered
				kind = api.NodeDown
			}
			name := fmt.Sprintf("the %s alarm in subregion %d", kind, s)
			records[name] = s
			if alarm.Acknowledged != nil && !pending(*alarm.Acknowledged) || len(alarm.Acknowledgements) > 0 && known["the acknowledgement of "+name] != nil {
				records["the acknowledgement of "+name] = s // an alarm that has grown keeps it only in the list
			}
			for _, who := range alarm.Proven {
				// A storage node's proof is kept at its own subregion, if the alarm has that.
				if _, listed := records["the proof against "+who]; !listed || message.Name(who) == message.StorageName(s) {
					records["the proof against "+who] = s
				}
			}
		}
	}
	for _, alarm := range o.Alarms {
		for _, ack := range alarm.Acknowledgements {
			if _, judged := places[alarm.ID]; judged && ack.What == api.VerbAck {
				if text := fmt.Sprintf("the ack of %s at %v, in an alarm's list", ack.Subject, ack.At); !pending(ack) || known[text] != nil {
					records[text] = -1
				}
			}
		}
	}
	for _, action := range o.Actions {
		s, placed := places[action.Subject]
		if !placed {
			s = -1
		}
		if !action.Pending || known[actionText(action)] != nil {
			records[actionText(action)] = s
		}
	}
	return records
}

// liesElsewhere reports whether an alarm about a process lies outside the subregions of a list, in a network of
// several shards. Such a list has it only while it is open. It stays in the lists that name the subregion in its id.
func (j *judge) liesElsewhere(o *loadgen.Observation, alarm *api.Alarm) bool {
	home, named := api.SubregionOfAlarm(alarm.ID)
	return j.history.options.Sharded && named && o.Stretch != nil && !o.Stretch.Contains(home)
}

// keptWhileOpen checks that a list drops an alarm which lies elsewhere only once that has closed. Any later list can show that it had not.
func (j *judge) keptWhileOpen(v *view, at api.Time, o *loadgen.Observation) {
	listed := map[string]bool{}
	for i := range o.Alarms {
		a, openUntil := &o.Alarms[i], at
		if a.Closed != nil {
			openUntil = *a.Closed
		}
		for _, id := range append([]string{a.ID}, a.Includes...) {
			home, _ := api.SubregionOfAlarm(id)
			if dropped, was := j.dropped[id]; was && dropped < openUntil-spreadTime && j.history.spreads(home, openUntil, true) {
				j.breach(recordsAreKept, at, "a list left out alarm %s at %v, which was still open at %v", id, dropped, openUntil)
				delete(j.dropped, id)
			}
			listed[id] = true
		}
		if len(covered(a)) == 0 && j.liesElsewhere(o, a) {
			v.elsewhere[listedBy{o.Control, a.ID}] = at
			delete(j.dropped, a.ID) // the replica that it last asked had yet to read the record
		}
	}
	for key, last := range v.elsewhere {
		if key.control != o.Control || listed[key.id] {
			continue
		}
		// A process that has restarted may not have heard of it again.
		if _, was := j.dropped[key.id]; !was && !j.history.restarted(o.Control, interval{last - spreadTime, at}) {
			j.dropped[key.id] = at
		}
		delete(v.elsewhere, key)
	}
}

func actionText(a api.Action) string {
	return fmt.Sprintf("the %s of %s at %v", a.What, a.Subject, a.At)
}

// among returns the subregions of the alarm that a record is an action on, if it is one, and whether it must be in all of them.
func (j *judge) among(o *loadgen.Observation, text string) (subregions []int, inAll bool) {
	if i := slices.IndexFunc(o.Actions, func(a api.Action) bool { return actionText(a) == text }); i >= 0 {
		for _, alarm := range o.Alarms {
			if alarm.ID == o.Actions[i].Subject {
				repeat := slices.ContainsFunc(o.Actions, func(a api.Action) bool {
					return a.Subject == alarm.ID && a.What == o.Actions[i].What && a.At < o.Actions[i].At
				})
				subregions = slices.DeleteFunc(covered(&alarm), func(s int) bool { return !j.history.scope.Contains(s) })
				return subregions, !repeat && !j.history.options.Sharded
			}
		}
	}
	return nil, false
}

// kept checks that a control process shows every record that it showed before,
// unless it has lost its memory since; and every record that any showed, once
// that has had the time to spread.
func (j *judge) kept(records map[string]*record, at api.Time, o *loadgen.Observation) {
	shown := j.recordsIn(o, records)
	for text, s := range shown {
		r := records[text]
		if r == nil {
			r = &record{subregion: s, shown: map[int]api.Time{}}
			if s >= 0 {
				r.among, r.inAll = j.among(o, text)
			}
			records[text] = r
		}
		r.shown[o.Control] = at
		if r.owed == 0 && r.keptWhere(func(s int) bool { return j.history.spreads(s, at, false) }) {
			r.owed = at
		}
	}
	if len(shown) == len(records) {
		return
	}
	for _, text := range slices.Sorted(maps.Keys(records)) {
		r := records[text]
		last := r.shown[o.Control]
		switch {
		case last == at:
			continue
		case last != 0 && !j.history.restarted(o.Control, interval{last - spreadTime, at}):
			j.breach(recordsAreKept, at, "control %d has forgotten %s, which it showed at %v", o.Control, text, last)
		case before(r.owed, at-spreadTime) && r.readable(j.history, o.Control, at):
			j.breach(recordsAreKept, at, "control %d lacks %s, shown since %v", o.Control, text, r.owed)
		default:
			continue
		}
		delete(records, text)
	}
}

// restarted reports whether a control process may have started anew during the
// interval. A full disk stops one too.
func (h *history) restarted(control int, during interval) bool {
	return slices.ContainsFunc(h.controls, func(f *fault) bool {
		return h.serves(f, control) && f.overlaps(during) && (f.stops() || f.what == "fill-disk")
	})
}

// serves reports whether a control fault is of a process that a look at control draws on.
func (h *history) serves(f *fault, control int) bool {
	return f.control == control || f.control < 0 || h.options.Merges != nil && h.options.Merges(control, f.control)
}

// spreads reports whether a record of subregion s could have passed between the
// control processes in the spreadTime before a moment. Replicas share records
// through storage, so that takes two of the subregion's three holders, and
// control processes that can reach them. Until then a record is not owed, and
// one that is owed is not yet missed. Killing or wiping a control process
// excuses nothing, and pausing one only gives it time to read.
func (h *history) spreads(s int, at api.Time, reading bool) bool {
	lately := interval{at - spreadTime, at}
	if slices.ContainsFunc(h.controls, func(f *fault) bool {
		return f.overlaps(lately) && !f.stops() && (reading || f.what != truth.Pause)
	}) {
		return false
	}
	for s := range h.keepers(s).All {
		sound := 0
		for n := range h.holders(s).All {
			sound += count(h.sharesRecords(n, at))
		}
		if sound < 2 {
			return false
		}
	}
	return true
}

// sharesRecords reports whether a storage node could take and give records throughout the spreadTime before a moment.
func (h *history) sharesRecords(n int, at api.Time) bool {
	return !h.subregions[n].nodeFault(interval{at - spreadTime, at}, func(f *fault) bool { return !f.onRadio() })
}

// onlyOutOfReach reports whether a record of subregion s, owed from the start of an interval, has copies at its end only on holders that are out.
// That takes the loss of a control disk, and two holders that are up but cannot have it: each was out or lost its disk, and has met no copy since.
func (h *history) onlyOutOfReach(s int, since interval) bool {
	for s := range h.keepers(s).All {
		var copies []int
		for at := since.from; at <= since.to; at += second {
			copies = slices.DeleteFunc(copies, func(n int) bool { return h.subregions[n].nodeFault(interval{at - second, at}, (*fault).destroys) })
			shares := func(n int) bool { return h.sharesRecords(n, at) }
			forgotten := slices.ContainsFunc(h.controls, func(f *fault) bool { return f.destroys() && since.from < f.from && f.from <= at })
			if forgotten && !slices.ContainsFunc(copies, shares) {
				continue
			}
			for n := range h.holders(s).All {
				if shares(n) && !slices.Contains(copies, n) {
					copies = append(copies, n)
				}
			}
		}
		if len(copies) > 0 && !slices.ContainsFunc(copies, func(n int) bool { return h.sharesRecords(n, since.to) }) {
			return true
		}
	}
	return false
}

// lostEverywhere reports whether a record of subregion s may have lost every
// copy during the interval. That takes more than the promises allow, and then
// some: the disks of all its holders at once, and a control process's too.
func (h *history) lostEverywhere(s int, during interval) bool {
	lost := func(f *fault) bool { return f.destroys() && f.unrecovered().overlaps(during) }
	if !slices.ContainsFunc(h.controls, lost) {
		return false
	}
	for s := range h.keepers(s).All {
		kept := slices.ContainsFunc(slices.Collect(h.holders(s).All), func(n int) bool { return !slices.ContainsFunc(h.subregions[n].node, lost) })
		if !kept && h.beyondTolerance(s, during) {
			return true
		}
	}
	return false
}

// keepers returns the subregions that may keep a record of subregion s, which is -1 if it is not known.
func (h *history) keepers(s int) roster.Span {
	if s < 0 {
		return roster.Span{Last: len(h.subregions) - 1}
	}
	return roster.Span{First: s, Last: s}
}
