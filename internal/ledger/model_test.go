package ledger_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// The model is the documented account of one subregion, kept as a plain list.
// Every time and value is drawn from a boundary, or from just beside one.
const (
	modelled     = 2
	modelPeriods = 4
)

var modelValues = []roster.Value{roster.MinValue, 400, 800, 801, 834, 850, 851, roster.MaxValue}

// version is one value that a sensor has claimed for a slot.
type version struct {
	report.Header
	delivered, denied, withheld bool
	witnesses                   map[roster.SensorID]bool
}

type model struct {
	*testing.T
	random   *rand.Rand
	plan     *roster.Plan
	disk     *disk.Memory
	ledger   *ledger.Ledger
	versions []*version
	// floor is the first period that has not expired.
	floor roster.Period
	// seals has it seal now and then, which must change no answer.
	seals bool
}

func pick[T any](m *model, from ...T) T { return from[m.random.IntN(len(from))] }

func (m *model) now() roster.Time { return m.plan.PeriodStart(modelPeriods) }

func (m *model) open() {
	var err error
	m.ledger, err = ledger.Open(m.now(), m.plan, m.disk, keys.Authority{}, roster.Span{First: modelled, Last: modelled + 1})
	if err != nil {
		m.Fatal(err)
	}
}

func (m *model) sensors() []roster.SensorID { return m.plan.Members(modelled) }

func (m *model) slot() roster.Slot {
	return roster.Slot{Sensor: pick(m, m.sensors()...), Period: roster.Period(m.random.IntN(modelPeriods))}
}

func (m *model) moment() roster.Time {
	at := m.plan.TimeOf(m.slot())
	return pick(m, at, at, m.plan.PeriodStart(m.plan.PeriodAt(at))).Add(pick(m, -time.Millisecond, 0, 0, time.Millisecond))
}

func (m *model) of(slot roster.Slot) []*version {
	return slices.DeleteFunc(slices.Clone(m.versions), func(v *version) bool { return v.Slot != slot })
}

// reading mostly draws a slot's first version, as an honest sensor would.
func (m *model) reading() report.Header {
	h := report.Header{Slot: m.slot(), Subregion: modelled, X: 128, HasReading: true, Value: pick(m, modelValues...)}
	if known := m.of(h.Slot); len(known) > 0 && m.random.IntN(8) > 0 {
		return known[0].Header
	}
	return h
}

// find returns the version that a claim or a reading is of, and adds it if it is new.
func (m *model) find(h report.Header, exact bool) *version {
	for _, v := range m.of(h.Slot) {
		if v.Claim(m.plan) == h.Claim(m.plan) && (!exact || !v.delivered || v.Value == h.Value) {
			return v
		}
	}
	v := &version{Header: h, witnesses: map[roster.SensorID]bool{}}
	if h.Period >= m.floor {
		m.versions = append(m.versions, v)
	}
	return v
}

func (m *model) deliver(h report.Header) *version {
	v := m.find(h, true)
	v.Header, v.delivered = h, true
	return v
}

func (m *model) step() {
	h := m.reading()
	switch action := m.random.IntN(40); {
	case action < 14:
		m.deliver(h)
		m.ledger.Enter([]ledger.Verified{{Report: &report.Report{Header: h}}})
	case action < 30:
		if len(m.of(h.Slot)) > 0 && m.random.IntN(12) == 0 {
			h.Subregion = modelled + 1
		}
		by := pick(m, m.sensors()...)
		t := ledger.Verified{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: by}, Subregion: modelled}}}
		if v := m.find(h, false); by == h.Sensor {
			t.Earlier = []report.Claim{h.Claim(m.plan)}
		} else {
			t.Witnessed, v.witnesses[by] = []report.Claim{h.Claim(m.plan)}, true
		}
		m.ledger.Enter([]ledger.Verified{t})
	case action < 35:
		for _, v := range m.of(h.Slot) {
			v.denied = v.denied || v.Subregion == modelled
		}
		m.ledger.Deny(modelled, []roster.Slot{h.Slot}, ledger.Denial{ID: 1})
	case action < 36:
		v := m.deliver(h)
		v.withheld = true
		m.ledger.Withhold(&h, signedlog.Head{Seq: 1})
		for by := range v.witnesses {
			carrier := &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: by}}}
			m.ledger.Rewitness([]ledger.Verified{{Report: carrier, Witnessed: []report.Claim{h.Claim(m.plan)}}})
		}
	case action < 37 && h.Period < 2:
		m.floor = max(m.floor, h.Period)
		m.versions = slices.DeleteFunc(m.versions, func(v *version) bool { return v.Period < m.floor })
		m.ledger.Expire(m.plan.PeriodStart(h.Period))
	default:
		m.ledger.Checkpoint(m.now())
		if pick(m, true, false) {
			m.open()
		}
	}
}

func (m *model) seal() {
	for s := modelled - 1; s <= modelled+1; s++ {
		for _, interval := range m.ledger.Unsealed(s, modelPeriods) {
			if seg := m.ledger.Draft(interval); seg != nil && m.random.IntN(4) > 0 {
				adopt(m.ledger, m.disk, m.now(), seg)
			}
		}
	}
}

func (m *model) sorted() []*version {
	here := slices.DeleteFunc(slices.Clone(m.versions), func(v *version) bool { return v.Subregion != modelled })
	slices.SortStableFunc(here, func(a, b *version) int { return cmp.Compare(m.plan.TimeOf(a.Slot), m.plan.TimeOf(b.Slot)) })
	return here
}

func band(r roster.Range) (b api.Band) {
	if r.Min != roster.MinValue {
		b[0] = new((r.Min - 1).Float())
	}
	if r.Max != roster.MaxValue {
		b[1] = new(r.Max.Float())
	}
	return b
}

// expect returns the answer, without its reasons and its silence, and whether a sensor told a slot two ways.
func (m *model) expect(q query.Query, doubt alarm.Doubt) (a api.Answer, p api.Part, twoVersions bool) {
	for _, v := range m.sorted() {
		taken, values := m.plan.TimeOf(v.Slot), m.plan.Scale(v.Sensor).Range(v.Claim(m.plan).Band)
		if m.plan.Kind(v.Sensor) != q.Kind || taken <= q.From || taken > q.To {
			continue
		}
		twoVersions = twoVersions || len(m.of(v.Slot)) > 1
		sensor, at, covered := int(v.Sensor), taken.Stamp(), taken <= q.Watermark
		inRange := v.delivered && q.Values.Contains(v.Value) || !v.delivered && q.Values.Overlaps(values)
		gap := api.Gap{Sensor: sensor, Subregion: modelled, From: at, To: at, Cause: api.Undetermined, Band: new(band(values)), OutOfRange: !inRange}
		switch {
		case v.delivered && inRange:
			a.Readings = append(a.Readings, api.Reading{Sensor: sensor, Subregion: modelled, Time: at, Value: v.Value.Float()})
		case inRange && !covered:
			a.Pending = append(a.Pending, api.Pending{Sensor: sensor, Subregion: modelled, Time: at, Band: band(values)})
		}
		switch {
		case !covered:
			continue
		case v.delivered:
			p.Delivered++
			gap.Cause, gap.Recovered, gap.Value = api.Withheld, true, new(v.Value.Float())
			gap.Witnesses = len(v.witnesses)
		default:
			p.WitnessedOnly++
			gap.Witnesses = len(v.witnesses)
			if !inRange {
				p.OutOfRange++
			}
			if v.denied && (taken < doubt.Since || taken > doubt.Until) {
				gap.Cause = api.LostInTransit
			}
		}
		if (v.withheld || !v.delivered) && (inRange || q.AllGaps) {
			a.Gaps = append(a.Gaps, gap)
		}
	}
	return a, p, twoVersions
}

// silence returns the runs of slots of which nothing is known.
func (m *model) silence(q query.Query) (gaps []api.Gap, slots int) {
	for _, id := range m.sensors() {
		running := false
		for period := m.floor; period < modelPeriods; period++ {
			slot := roster.Slot{Sensor: id, Period: period}
			taken := m.plan.TimeOf(slot)
			silent := m.plan.Kind(id) == q.Kind && q.From < taken && taken <= min(q.To, q.Watermark) && len(m.of(slot)) == 0
			if silent && !running {
				gaps = append(gaps, api.Gap{Sensor: int(id), Subregion: modelled, From: taken.Stamp(), Cause: api.Undetermined})
			}
			if running = silent; silent {
				gaps[len(gaps)-1].To = taken.Stamp()
				slots++
			}
		}
	}
	return gaps, slots
}

// text spells out an answer's entries in one order, without their reasons and positions.
func text(a *api.Answer) string {
	edges := func(b *api.Band) (text string) {
		for _, edge := range cmp.Or(b, &api.Band{}) {
			text += fmt.Sprint(" ", *cmp.Or(edge, new(1e9)))
		}
		return text
	}
	var lines []string
	for _, g := range a.Gaps {
		band := edges(g.Band) + edges(&api.Band{g.Value})
		g.Band, g.Value, g.KM, g.Reason = nil, nil, nil, ""
		lines = append(lines, fmt.Sprintf("gap %+v%s", g, band))
	}
	for _, p := range a.Pending {
		lines = append(lines, fmt.Sprint("pending ", p.Sensor, p.Time, edges(&p.Band)))
	}
	for _, r := range a.Readings {
		lines = append(lines, fmt.Sprint("row ", r.Sensor, r.Time, r.Value))
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// ask compares one answer with the model's, and returns its label.
func (m *model) ask() api.Label {
	low, high, from, to := pick(m, modelValues...), pick(m, modelValues...), m.moment(), m.moment()
	q := query.Query{
		Kind: pick(m, roster.Pressure, roster.Moisture), Values: roster.Range{Min: min(low, high), Max: max(low, high)},
		From: max(m.plan.Start, min(from, to)), To: max(from, to), Watermark: m.moment(), AllGaps: pick(m, true, false),
	}
	if q.From >= q.To {
		return ""
	}
	standing, doubt := ledger.Standing{Facts: availability.Sound()}, alarm.Doubt{Since: roster.Never}
	if m.random.IntN(3) == 0 {
		from, to = m.moment(), m.moment()
		doubt = alarm.Doubt{Since: min(from, to), Until: max(from, to), Reason: "an alarm"}
		standing.Doubts = []alarm.Doubt{doubt}
	}
	got := new(api.Answer)
	m.ledger.AppendPart(got, q, modelled, standing)

	want, part, twoVersions := m.expect(q, doubt)
	silence, silent := m.silence(q)
	want.Gaps = append(want.Gaps, silence...)
	part.Subregion, part.Silent, part.Expected = modelled, silent, part.Delivered+part.WitnessedOnly+silent
	withheld := slices.ContainsFunc(want.Gaps, func(g api.Gap) bool { return g.Recovered && !g.OutOfRange })
	lost := slices.ContainsFunc(want.Gaps, func(g api.Gap) bool { return g.Band != nil && !g.OutOfRange })
	reason := got.Subregions[0].Reason
	switch {
	case q.From < m.plan.PeriodStart(m.floor) && m.floor > 0, q.From >= q.Watermark:
		part.Label = api.Unavailable
	case withheld, twoVersions, doubt.Since <= q.To && q.From < doubt.Until:
		part.Label = api.Suspect
	case lost || silent > 0:
		part.Label = api.GapsExplained
		if strings.Contains(reason, "never arrived") != lost || strings.Contains(reason, "nothing is known") != (silent > 0) ||
			strings.HasSuffix(reason, "slots") != (silent > 1) {
			m.Fatalf("%d silent slots, lost readings %v, but the reason is %q", silent, lost, reason)
		}
	default:
		part.Label = api.Complete
	}
	part.Reason = reason
	if !reflect.DeepEqual(got.Subregions[0], part) || text(got) != text(&want) || !slices.IsSortedFunc(got.Gaps, func(a, b api.Gap) int { return int(a.From - b.From) }) {
		m.Fatalf("%+v under %+v:\ngot %+v\n%s\nwant %+v\n%s", q, doubt, got.Subregions[0], text(got), part, text(&want))
	}
	stepping := query.Stepping{Periods: pick[roster.Period](m, 1, 2, 3), Normal: pick(m, m.plan.Scales[q.Kind].Normal, q.Values)}
	checkSeries(m.T, m.ledger, m.plan, q, stepping, modelled, standing)
	return part.Label
}

// challenge compares what is left to challenge, and the evidence about one slot.
func (m *model) challenge() {
	by, limit, within := m.moment(), 1+m.random.IntN(4), roster.Period(m.random.IntN(modelPeriods))
	var want []roster.Slot
	for _, v := range m.sorted() {
		if !v.delivered && !v.denied && m.plan.TimeOf(v.Slot) <= by && len(want) < limit && (want == nil || v.Period-want[0].Period <= within) {
			want = append(want, v.Slot)
		}
	}
	if got := m.ledger.Unexplained(modelled, by, limit, within); !slices.Equal(got, want) {
		m.Fatalf("%d to challenge by %v within %d periods: got %v, want %v", limit, by, within, got, want)
	}

	h := m.reading()
	var evidence, listed []string
	withheld := false
	for _, v := range m.of(h.Slot) {
		withheld = withheld || v.withheld && v.Value == h.Value
		if v.withheld {
			evidence = append(evidence, fmt.Sprint(v.Subregion, slices.Sorted(maps.Keys(v.witnesses)), true))
		} else if !v.delivered {
			evidence = append(evidence, fmt.Sprint(v.Subregion, slices.Sorted(maps.Keys(v.witnesses)), false))
		}
	}
	for _, d := range m.ledger.EvidenceFor(h.Slot) {
		listed = append(listed, fmt.Sprint(d.Subregion, slices.Sorted(slices.Values(d.Witnesses)), d.Proof != nil))
	}
	slices.Sort(evidence)
	slices.Sort(listed)
	if !slices.Equal(listed, evidence) || m.ledger.Withheld(modelled, signedlog.Row{Slot: h.Slot, Value: h.Value}) != withheld {
		m.Fatalf("%+v, withheld %v: got the evidence %v, want %v", h, withheld, listed, evidence)
	}
}

// newModel returns one whose neighbouring subregions have reported in full.
func newModel(t *testing.T, seed uint64, seals bool) *model {
	config := roster.DefaultConfig(1e15, 7)
	// The sensors all but stand still, so that their silence is charged at home.
	config.Sensors, config.Spares, config.TopSpeed = slices.Repeat([]int{4}, 7), 0, 0.01
	config.SealAfter = 8 * config.Period // makes two intervals
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), plan: plan, disk: disk.NewMemory(), seals: seals}
	m.open()
	var neighbours []ledger.Verified
	for _, s := range []int{modelled - 1, modelled + 1} {
		for _, id := range plan.Members(s) {
			for period := range roster.Period(modelPeriods) {
				neighbours = append(neighbours, ledger.Verified{Report: &report.Report{
					Header: report.Header{Slot: roster.Slot{Sensor: id, Period: period}, Subregion: s, X: 128, HasReading: true},
				}})
			}
		}
	}
	m.ledger.Enter(neighbours)
	return m
}

func TestAnswersMatchAPlainModel(t *testing.T) {
	labels := map[api.Label]int{}
	for seed := range uint64(300) {
		m := newModel(t, seed, seed >= 150)
		for range 60 {
			m.step()
			if m.seals && m.random.IntN(4) == 0 {
				m.seal()
			}
			labels[m.ask()]++
			m.challenge()
		}
	}
	for _, label := range []api.Label{api.Complete, api.GapsExplained, api.Suspect, api.Unavailable} {
		if labels[label] < 500 {
			t.Errorf("too few answers were %s: %v", label, labels)
		}
	}
}
