package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A plan is what network.json says of the network.
type plan struct {
	Start                  int64
	Period, Lag, Retention time.Duration
	Sensors                []int
	Length                 float64
	Replicas               int
	ShardSize              int `json:"shard_size"`
}

func (p *plan) controls() int { return (len(p.Sensors) + p.ShardSize - 1) / p.ShardSize * p.Replicas }

func (p *plan) started() time.Time { return time.Unix(0, p.Start) }

func readPlan(dir string) (*plan, error) {
	var manifest struct{ Network plan }
	return &manifest.Network, readJSON(filepath.Join(dir, "network.json"), &manifest)
}

// A slot is a sensor and a time, in milliseconds.
type slot struct {
	sensor int
	time   int64
}

// A truthEvent is a line of D/truth.
type truthEvent struct {
	reading
	Event, Kind, Who string
	At               time.Time
}

// An interval includes its ends.
type interval struct{ from, to time.Time }

func (i interval) holds(t time.Time) bool { return !t.Before(i.from) && !t.After(i.to) }

var never = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// A world is what really happened: the simulator's truth, and the operator's commands.
type world struct {
	*plan
	// produced is in order of time, and versions has the same by slot.
	produced []truthEvent
	versions map[slot][]truthEvent
	// untaken is the slots in which a sensor that had measured before did not. Their value and place are those of its reading before.
	untaken      []truthEvent
	acknowledged map[slot]time.Time
	captured     map[string]bool
	// firstTaken is by subregion, and lastTaken by sensor.
	firstTaken, lastTaken map[int]time.Time

	// added has when each added subregion began. Sensors counts them too.
	added map[int]time.Time
	// amended has when each command that changes the plan began and ended.
	amended  []interval
	settings []setting
	// withdrawn has, for each sensor that the thief retired, from when that must be undone everywhere.
	withdrawn map[int]time.Time

	// down is, for each storage node, from when a fault must show until its repair began.
	down map[int][]interval
	// cutOff is, for each control process, from its cut until the heal.
	cutOff map[int][]interval
	// excused is from a sensor's retirement or revocation until its enrolment.
	excused map[int]interval
	// revoking is when the command began and ended.
	revoking map[int]interval
	// unsaved is from the start of a backup until the cluster was restored from it, which began at restoring.
	unsaved   interval
	restoring time.Time
	// notes has when each note, or action with a comment, was confirmed.
	notes map[string]time.Time
	// tokenAdded is when the guest's token was, and tokenRevoking when that command began and ended. Each may be never.
	tokenAdded    time.Time
	tokenRevoking interval
	// diskHarmed is when a disk was first lost, damaged or replaced, or never.
	diskHarmed time.Time
	// skewed is set if a control clock is ever wrong.
	skewed bool
	end    time.Time
}

func readWorld(home string, entries []entry) (*world, error) {
	p, err := readPlan(filepath.Join(home, "cluster"))
	if err != nil {
		return nil, err
	}
	files, _ := filepath.Glob(filepath.Join(home, "*", "truth", "*.jsonl")) // a pattern with a bad home matches nothing
	var events []truthEvent
	for _, file := range files {
		some, err := readLines[truthEvent](file)
		if err != nil {
			return nil, err
		}
		events = append(events, some...)
	}
	return newWorld(p, events, entries), nil
}

func newWorld(p *plan, events []truthEvent, entries []entry) *world {
	w := &world{plan: p, versions: map[slot][]truthEvent{}, acknowledged: map[slot]time.Time{}, captured: map[string]bool{},
		firstTaken: map[int]time.Time{}, lastTaken: map[int]time.Time{}, added: map[int]time.Time{}, withdrawn: map[int]time.Time{},
		settings: []setting{{interval{to: never}, p.Retention}},
		down:     map[int][]interval{}, cutOff: map[int][]interval{},
		excused: map[int]interval{}, revoking: map[int]interval{}, notes: map[string]time.Time{}, diskHarmed: never, restoring: never, tokenAdded: never, tokenRevoking: interval{never, never}}
	for _, e := range events {
		switch at, known := w.acknowledged[e.slot()]; e.Event {
		case "produced":
			// While sensors move to another machine, both may take the very same reading.
			if !slices.ContainsFunc(w.versions[e.slot()], func(o truthEvent) bool { return o.Value == e.Value && o.Subregion == e.Subregion && o.KM == e.KM }) {
				w.produced, w.versions[e.slot()] = append(w.produced, e), append(w.versions[e.slot()], e)
			}
		case "acknowledged":
			if !known || e.At.Before(at) {
				w.acknowledged[e.slot()] = e.At
			}
		case "captured":
			w.captured[e.Who] = true
		}
	}
	for _, e := range entries {
		switch {
		case e.Path == "/v1/settings":
			w.learnGrowth(e.Body)
		case e.Command == nil:
		case e.Command[0] == "grow" || e.Command[0] == "settings":
			w.amend(e)
			fallthrough
		default:
			if e.Failure == "" {
				w.obey(e)
			}
		}
		w.end = e.Got
	}
	slices.SortFunc(w.produced, func(a, b truthEvent) int { return a.Time.Compare(b.Time) })
	for _, e := range w.produced {
		if w.lastTaken[e.Sensor] = e.Time; w.firstTaken[e.Subregion].IsZero() {
			w.firstTaken[e.Subregion] = e.Time
		}
		for e.Time = e.Time.Add(p.Period); w.versions[e.slot()] == nil && e.Time.Before(w.end); e.Time = e.Time.Add(p.Period) {
			w.untaken = append(w.untaken, e)
		}
	}
	return w
}

func (w *world) capturedSensor(id int) bool { return w.captured[fmt.Sprint("sensor ", id)] }

// cutShows is the time in which a cut from only the radio must
// show: 3 s, and two round trips of the slowest backhaul on which a drill makes one.
const cutShows = 3*time.Second + 2*100*time.Millisecond

// obey notes what a command that succeeded means for later answers.
func (w *world) obey(e entry) {
	words := slices.Concat(e.Command, make([]string, 4))
	if i := slices.Index(words, "--comment"); i >= 0 {
		w.notes[words[i+1]] = e.Got
	}
	harms := func(word string) bool {
		return slices.Contains([]string{"wipe", "rollback", "corrupt", "restore", "machines"}, word)
	}
	if slices.ContainsFunc(words[:2], harms) && e.Sent.Before(w.diskHarmed) {
		w.diskHarmed = e.Sent
	}
	switch words[0] {
	case "backup":
		w.unsaved.from = e.Sent
	case "restore":
		w.restoring, w.unsaved.to = e.Sent, e.Got
	case "guest":
		w.tokenAdded = e.Got
	case "note", "acknowledge":
		w.notes[words[1]] = e.Got
	case "tokens":
		if words[1] == "revoke" && words[2] == "guest" {
			w.tokenRevoking = interval{e.Sent, e.Got}
		}
	case "thief":
		if id, err := strconv.Atoi(words[2]); err == nil {
			w.excused[id], w.withdrawn[id] = interval{e.Sent, never}, never
		}
	case "sensors":
		w.order(e, words[1], e.Command[2:])
	case "fault":
		w.skewed = w.skewed || words[1] == "skew-clock" && words[2] == "control"
		from, to, _ := strings.Cut(words[3], "-")
		first, _ := strconv.Atoi(from) // the command has accepted them
		last, _ := strconv.Atoi(cmp.Or(to, from))
		for n := first; n <= last; n++ {
			switch {
			case words[2] == "storage":
				w.strike(e, words[1], n)
			case words[2] == "control" && words[1] == "cut":
				w.cutOff[n] = append(w.cutOff[n], interval{e.Sent, never})
			case words[2] == "control" && words[1] == "heal":
				endAll(w.cutOff[n], e.Got)
				for id, at := range w.withdrawn {
					if at.Equal(never) {
						w.withdrawn[id] = e.Got.Add(spreadsIn)
					}
				}
			}
		}
	}
}

func (w *world) order(e entry, verb string, sensors []string) {
	for _, word := range sensors {
		id, err := strconv.Atoi(word)
		if err != nil {
			return // the flags begin
		}
		switch verb {
		case "enroll":
			if was := w.excused[id]; was.to.Equal(never) { // to repeat the order excuses no more
				w.excused[id] = interval{was.from, e.Got}
			}
		case "revoke":
			w.revoking[id] = interval{e.Sent, e.Got}
			fallthrough
		case "retire":
			w.excused[id] = interval{e.Sent, never}
		}
	}
}

func (w *world) strike(e entry, what string, node int) {
	switch line := strings.Join(e.Command, " "); what {
	case "restart", "resume", "heal":
		endAll(w.down[node], e.Sent)
	case "kill", "pause", "wipe", "power-loss", "rollback", "corrupt", "cut":
		shows := e.Got
		if strings.Contains(line, "--from radio") {
			shows = shows.Add(cutShows)
		}
		w.down[node] = append(w.down[node], interval{shows, never})
	}
}

func endAll(faults []interval, at time.Time) {
	for i := range faults {
		if faults[i].to.Equal(never) {
			faults[i].to = at
		}
	}
}

// mustKnow reports whether what was confirmed at some time must have reached the control process
// of an exchange. Only one that has been cut off meanwhile goes by what it knew.
func (w *world) mustKnow(confirmed time.Time, e *entry) bool {
	missed := slices.ContainsFunc(w.cutOff[e.Control], func(cut interval) bool {
		return cut.holds(confirmed) && e.Sent.Sub(cut.to) <= spreadsIn
	})
	return e.Sent.Sub(confirmed) > spreadsIn && !missed && !w.unsavedAt(confirmed, interval{e.Sent, e.Got})
}

// wasDown reports whether a storage node was down for the whole of an exchange.
func (w *world) wasDown(node int, during interval) bool {
	return slices.ContainsFunc(w.down[node], func(fault interval) bool { return fault.holds(during.from) && fault.holds(during.to) })
}

// kept reports whether a reading was acknowledged before an exchange, and no
// revocation or restore has since given the system leave to drop it.
func (w *world) kept(s slot, during interval) bool {
	at, acknowledged := w.acknowledged[s]
	revoking, revoked := w.revoking[s.sensor]
	return acknowledged && at.Before(during.from) && !w.unsavedAt(at, during) && (!revoked || at.Before(revoking.from))
}

// unsavedAt reports whether an exchange may have been with a cluster restored from before a time.
func (w *world) unsavedAt(t time.Time, during interval) bool {
	return w.unsaved.holds(t) && during.to.After(w.restoring)
}

// slack is how far a control process's time may be off.
func (w *world) slack() time.Duration {
	if w.skewed {
		return 2*time.Second + 100*time.Millisecond
	}
	return time.Millisecond
}
