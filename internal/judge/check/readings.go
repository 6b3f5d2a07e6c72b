package check

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// reading is one value that a sensor produced. Its times are zero until the
// thing has happened.
type reading struct {
	time  api.Time
	value float64
	// km is where it was taken, or 0 if the truth does not say.
	km float64
	// gap holds the judge's stamp if the part being checked has the reading as a gap.
	// row may hold it for a row: see hasRow.
	row, gap uint64
	// returned is when an answer first had it as a row, and shown when one
	// first had it as a row or with its band.
	returned, shown api.Time
	// streamed is shown for the watcher's stream alone.
	streamed api.Time
	// hidden is when its primary first attacked it.
	hidden api.Time
	sensor *sensor
	// other is the next version, if a captured sensor made several.
	other *reading

	// Only a slot's first version has these.
	acknowledged, attacked api.Time
	witnessed              [2]api.Time
	carrier                int32

	subregion int32
	produced  bool
}

func (r *reading) witness(carrier int, at api.Time) {
	switch {
	case r.witnessed[0] == 0:
		r.witnessed[0], r.carrier = at, int32(carrier)
	case r.carrier != int32(carrier):
		earliest(&r.witnessed[1], max(at, r.witnessed[0]))
	}
}

// stored reports whether the reading was stored, as promise 1 defines it, by the deadline.
func (r *reading) stored(deadline api.Time) bool {
	return before(r.acknowledged, deadline) && before(r.witnessed[1], deadline)
}

func (r *reading) honest() bool { return r.sensor.captured == 0 }

func (r *reading) alarming() bool {
	return r.produced && r.sensor.kind == roster.Pressure && r.value > loadgen.AlarmLimit
}

type sensor struct {
	id   int
	kind roster.Kind
	// slots holds the first version of each reading, oldest first. Their times are searched for every gap of every answer.
	slots []*reading
	times []api.Time
	// found is where the last search ended. Most gaps begin where they did in the last answer.
	found int
	// last is the slot last asked for, which most events are about.
	last *reading
	// began is the time of its first reading.
	began    api.Time
	captured api.Time
	orders   orders
	// heard is the first of its readings to get a receipt, or nil.
	heard *reading
	// gap is as in reading.
	gap uint64
}

// from returns the slots at or after t.
func (s *sensor) from(t api.Time) []*reading {
	if s.found >= len(s.times) || s.times[s.found] != t {
		s.found, _ = slices.BinarySearch(s.times, t)
	}
	return s.slots[s.found:]
}

// at returns the first version of the reading taken at t, or nil.
func (s *sensor) at(t api.Time) *reading {
	if rest := s.from(t); len(rest) > 0 && rest[0].time == t && rest[0].produced {
		return rest[0]
	}
	return nil
}

// series is one subregion's readings of one kind in order of time, in columns
// because every part of every answer scans the times and marks.
type series struct {
	times    []api.Time
	marks    []mark
	readings []*reading
}

// after returns the index of the first reading later than t.
func (s *series) after(t api.Time) int {
	i, _ := slices.BinarySearch(s.times, t+1)
	return i
}

// mostIndexed bounds history.byID, since a wrong answer may name any sensor.
const mostIndexed = 1 << 22

func (h *history) sensor(id int) *sensor {
	if uint(id) < uint(len(h.byID)) && h.byID[id] != nil {
		return h.byID[id]
	}
	return h.unindexed(id)
}

func (h *history) unindexed(id int) *sensor {
	s := h.sensors[id]
	if s == nil {
		s = &sensor{id: id}
		h.sensors[id] = s
	}
	if 0 <= id && id < mostIndexed {
		h.byID = append(h.byID, make([]*sensor, max(0, id+1-len(h.byID)))...)
		h.byID[id] = s
	}
	return s
}

// slot returns the first version of a reading, which may not be produced yet:
// processes write their own logs, and those merge only roughly in order.
func (h *history) slot(id int, t api.Time) *reading {
	s := h.sensor(id)
	if s.last != nil && s.last.time == t {
		return s.last
	}
	i := len(s.slots) - len(s.from(t))
	if i == len(s.slots) || s.slots[i].time != t {
		s.slots, s.times = slices.Insert(s.slots, i, &reading{time: t, sensor: s}), slices.Insert(s.times, i, t)
	}
	s.last = s.slots[i]
	return s.last
}

func (h *history) produced(e *truth.Event) error {
	kind, err := roster.ParseKind(e.Kind)
	if err != nil {
		return fmt.Errorf("sensor %d: %w", e.Sensor, err)
	}
	if e.Time <= h.forgotten {
		return nil
	}
	r := h.slot(e.Sensor, e.Time)
	for ; r.produced; r = r.other {
		if r.value == e.Value && int(r.subregion) == e.Subregion {
			return nil
		}
		if r.other == nil {
			r.other = &reading{time: e.Time, sensor: r.sensor}
		}
	}
	r.produced, r.value, r.subregion, r.sensor.kind = true, e.Value, int32(e.Subregion), kind
	r.km = e.KM
	earliest(&r.sensor.began, e.Time)

	s := &h.subregions[e.Subregion].series[kind]
	i := len(s.times)
	for i > 0 && s.times[i-1] > e.Time {
		i--
	}
	s.times, s.marks = slices.Insert(s.times, i, e.Time), slices.Insert(s.marks, i, r.mark())
	s.readings = slices.Insert(s.readings, i, r)

	// A captured sensor may date a reading as it likes, so it moves no clock.
	if r.sensor.captured == 0 {
		earliest(&h.first, e.Time)
		h.latest = max(h.latest, e.Time)
	}
	return nil
}

// forget drops the readings that no query can reach any more, and shows them to last first.
func (h *history) forget(last func([]*reading)) {
	if h.options.Keep == 0 || h.latest < h.forgetAt {
		return
	}
	h.forgetAt = h.latest + minute
	h.forgotten = max(h.forgotten, h.latest-millis(h.options.Keep)-2*minute)
	var gone []*reading
	for _, s := range h.sensors {
		old := len(s.slots) - len(s.from(h.forgotten+1))
		gone = append(gone, s.slots[:old]...)
		s.slots, s.times, s.last = slices.Delete(s.slots, 0, old), slices.Delete(s.times, 0, old), nil
	}
	last(gone)
	for p := range h.subregions {
		for k := range h.subregions[p].series {
			s := &h.subregions[p].series[k]
			old := s.after(h.forgotten)
			s.times, s.marks = slices.Delete(s.times, 0, old), slices.Delete(s.marks, 0, old)
			s.readings = slices.Delete(s.readings, 0, old)
		}
	}
}
func (r *reading) describe() string {
	text := fmt.Sprintf("sensor %d's %v at %v", r.sensor.id, r.value, r.time)
	for _, event := range []struct {
		what string
		at   api.Time
	}{{"acknowledged", r.acknowledged}, {"witnessed", r.witnessed[0]}, {"attacked", r.attacked}, {"first returned", r.returned}} {
		if event.at != 0 {
			text += fmt.Sprintf(" (%s %v later)", event.what, between(r.time, event.at))
		}
	}
	return text
}
