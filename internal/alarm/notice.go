package alarm

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Gather is how long after an event the next ones still go in the same notice.
// A process looks at each subregion once a second, so one failure shows within it.
const Gather = 1500 * time.Millisecond

// Edition changes whenever the Notices do, and costs far less. A long flood
// has many events that only renew its figures.
type Edition struct {
	events int
	sum    uint64
}

// Edition counts the events up to the last notice. It has a checksum of them too, since one can be withdrawn.
func (in Incident) Edition() (edition Edition) {
	var sum maphash.Hash
	sum.SetSeed(editionSeed)
	last := slices.Max(in.moments())
	for i := range in {
		maphash.WriteComparable(&sum, strings.Join(in[i].IDs(), " "))
		for j := 0; j < len(in[i].Events) && in[i].Events[j].At <= last; j++ {
			maphash.WriteComparable(&sum, [2]int64{int64(in[i].Events[j].At), int64(in[i].Events[j].Step)})
			edition.events++
		}
	}
	edition.sum = sum.Sum64()
	return edition
}

var editionSeed = maphash.MakeSeed()

// moments returns the end of each gathering of events.
func (in Incident) moments() (moments []roster.Time) {
	var times []roster.Time
	for i := range in {
		levels, asks := map[string]int{}, in[i].Asks
		for _, ev := range in[i].Events {
			// A danger's figures are often renewed, which is no news unless it asks, or its rule has been given a lower level.
			lowered := false
			if ev.Step == Raise {
				lowered, levels[ev.Cause] = ev.Level < levels[ev.Cause], ev.Level
			}
			for len(asks) > 1 && asks[0].At < ev.At {
				asks = asks[1:]
			}
			if ev.Measure == nil || lowered || asks[0].At == ev.At {
				times = append(times, ev.At)
			}
		}
	}
	slices.Sort(times)
	for _, t := range times {
		if len(moments) == 0 || t > moments[len(moments)-1] {
			moments = append(moments, t.Add(Gather))
		}
	}
	return moments
}

// change is an event, and the words for it.
type change struct {
	event string
	words string
}

// changes returns what has happened to an alarm, given all that were known before.
func changes(before map[string]api.Alarm, a *api.Alarm) (all []change) {
	was, known := before[a.ID]
	gained, lost := differences(&was, a)
	proven := without(a.Proven, was.Proven)
	switch {
	case !known:
		all = append(all, change{api.Opened, "opened"})
	case was.Closed != nil && a.Closed == nil:
		all = append(all, change{api.Opened, "is open again"})
	case gained:
		all = append(all, change{api.Spread, "has spread"})
	case a.Raised > was.Raised && a.Why != "":
		all = append(all, change{api.Grew, "asks again"})
	case a.Raised > was.Raised && len(proven) == 0:
		all = append(all, change{api.Grew, "has grown"})
	case (lost || was.Level == api.LevelAction && a.Level == api.LevelWarning) && a.Closed == nil:
		all = append(all, change{api.Eased, "has eased"})
	}
	for _, id := range a.Includes {
		if _, announced := before[id]; announced {
			all = append(all, change{api.Merged, "has taken in " + id})
		}
	}
	for _, cheat := range proven {
		all = append(all, change{api.Proven, "has proof against " + cheat})
	}
	if len(a.Acknowledgements) > len(was.Acknowledgements) && a.Acknowledged != nil {
		all = append(all, change{api.Acknowledged, "is acknowledged"})
	}
	if a.Closed != nil && was.Closed == nil {
		all = append(all, change{api.Closed, "is closed"})
	}
	return all
}

// differences reports whether the alarm has gained places, and whether it has lost any.
func differences(was, a *api.Alarm) (gained, lost bool) {
	gained = len(without(a.Affected, was.Affected)) > 0 ||
		a.Closed == nil && len(without(a.Subregions, was.Subregions))+len(without(a.Processes, was.Processes)) > 0
	return gained, len(without(was.Subregions, a.Subregions))+len(without(was.Processes, a.Processes)) > 0
}

func (c change) text(a *api.Alarm) string { return NoticeText(c.event, c.words, a) }

// notice returns one that has yet to be given its id.
func (c change) notice(networkID string, a api.Alarm) api.Notice {
	return api.Notice{Network: networkID, Event: c.event, Text: c.text(&a), Alarm: a}
}

// NoticeText returns the line for people, given the words for what has happened.
func NoticeText(event, words string, a *api.Alarm) string {
	line := fmt.Sprintf("Levee alarm %s %s: %s in %s.", a.ID, words, a.Title(), a.Place())
	if event != api.Closed {
		line += " " + a.Reason
	}
	return strings.Join(strings.Fields(line), " ")
}

// without returns what b lacks of a.
func without[T comparable](a, b []T) []T {
	return slices.DeleteFunc(slices.Clone(a), func(x T) bool { return slices.Contains(b, x) })
}
