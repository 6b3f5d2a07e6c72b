package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Sensors of subregion 2 walk and fall silent for long, and operators retire
// and enroll them. The model decides for each slot alone where it is charged.
const (
	walkHome    = 2
	walkPeriods = 280
)

// seen is the length of levee, in metres, that a report or a digest puts its sensor in.
type seen struct {
	west, east float64
	at         roster.Time
	subregion  int
}

type walker struct {
	id     roster.SensorID
	heard  map[roster.Period]seen
	orders []ledger.Order
}

type walks struct {
	*testing.T
	random  *rand.Rand
	plan    *roster.Plan
	ledger  *ledger.Ledger
	walkers []*walker
}

func (w *walks) whole(s int, at roster.Time) seen {
	return seen{float64(s) * w.plan.Length, float64(s+1) * w.plan.Length, at, s}
}

// walk returns what is heard of one sensor. It now and then jumps, as only a liar could.
func (w *walks) walk(id roster.SensorID) (reports []ledger.Verified) {
	k, fate, x := &walker{id: id, heard: map[roster.Period]seen{}}, w.random.IntN(4), (walkHome+0.5)*w.plan.Length
	w.walkers = append(w.walkers, k)
	for p := range roster.Period(walkPeriods) {
		if w.random.IntN(25) == 0 {
			fate = w.random.IntN(5)
		}
		step := 45.0
		if w.random.IntN(40) == 0 {
			step = 2000
		}
		x = max(w.plan.Length, min(4*w.plan.Length-1, x+step*(2*w.random.Float64()-1)))
		h := report.Header{Slot: roster.Slot{Sensor: id, Period: p}, Subregion: w.plan.SubregionAt(x), HasReading: true}
		h.X = uint8((x/w.plan.Length - float64(h.Subregion)) * 256)
		at := w.whole(h.Subregion, w.plan.TimeOf(h.Slot))
		digest := ledger.Verified{Report: &report.Report{}, Witnessed: []report.Claim{h.Claim(w.plan)}}
		switch {
		case fate == 0 || w.random.IntN(30) == 0:
			at.west += float64(h.X) * w.plan.Length / 256
			at.east = at.west + w.plan.Length/256
			k.heard[p], reports = at, append(reports, ledger.Verified{Report: &report.Report{Header: h}}, digest)
		case fate == 1:
			k.heard[p], reports = at, append(reports, digest)
		}
		if w.random.IntN(30) == 0 {
			k.orders = append(k.orders, ledger.Order{Sensor: id, Verb: ledger.Retire + ledger.Verb(w.random.IntN(2)), At: at.at, First: p + roster.Period(w.random.IntN(2))})
		}
	}
	return reports
}

func (w *walks) canWalk(from, to seen) bool {
	return max(from.west-to.east, to.west-from.east)-2 <= w.plan.TopSpeed*to.at.Sub(from.at).Seconds()
}

// reaches reports whether a sensor that is silent in a period can have been in subregion s. The
// nearest fix on each side counts, and past a digest the nearest in each other subregion and the nearest
// reading, within 32 periods. One that contradicts another which counts does not.
func (w *walks) reaches(k *walker, p roster.Period, s int) bool {
	before, after := w.outwards(k, p, -1), w.outwards(k, p, 1)
	if len(before) == 0 {
		before = []seen{w.whole(walkHome, w.plan.Start)}
	}
	fits := func(a, b seen) bool { return w.canWalk(a, b) || w.canWalk(b, a) }
	here, counted := w.whole(s, w.plan.TimeOf(roster.Slot{Sensor: k.id, Period: p})), []seen{}
	ends := min(1, len(after))
	for _, at := range slices.Concat(before[:1], after[:ends], before[1:], after[ends:]) {
		if !slices.ContainsFunc(counted, func(o seen) bool { return !fits(o, at) }) {
			counted = append(counted, at)
		}
	}
	return !slices.ContainsFunc(counted, func(o seen) bool { return !fits(o, here) })
}

// outwards returns the fixes that count on one side of a silent period, the nearest first.
func (w *walks) outwards(k *walker, p, step roster.Period) (fixes []seen) {
	for left := walkPeriods; left >= 0; left, p = left-1, p+step {
		at, heard := k.heard[p]
		if !heard {
			continue
		}
		if len(fixes) == 0 {
			left = 32
		}
		if at.east-at.west < w.plan.Length {
			return append(fixes, at)
		}
		if !slices.ContainsFunc(fixes, func(o seen) bool { return o.subregion == at.subregion }) {
			fixes = append(fixes, at)
		}
	}
	return fixes
}

func (k *walker) heardIn(first, last roster.Period) bool {
	for p := range k.heard {
		if first <= p && p <= last {
			return true
		}
	}
	return false
}

// standing reports whether a silent slot is owed at all, and whether a retirement excuses it.
func (w *walks) standing(k *walker, p roster.Period) (owed, excused bool) {
	owed = !w.plan.Spare(k.id) || k.heardIn(0, p)
	for i, o := range k.orders {
		last := roster.Period(roster.MaxPeriods)
		if next := slices.IndexFunc(k.orders[i:], func(o ledger.Order) bool { return o.Verb == ledger.Enroll }); next >= 0 {
			last = k.orders[i+next].First - 1
		}
		owed = owed || o.Verb == ledger.Enroll && o.First <= p
		excused = excused || o.Verb == ledger.Retire && o.First <= p && p <= last && !k.heardIn(o.First, last)
	}
	return owed, excused
}

func (w *walks) ask(l *ledger.Ledger, q query.Query, s int) string {
	a := new(api.Answer)
	l.AppendPart(a, q, s, ledger.Standing{Facts: availability.Sound()})
	var runs []string
	for _, g := range a.Gaps {
		if g.Band == nil && slices.Contains(w.plan.Members(walkHome), roster.SensorID(g.Sensor)) {
			runs = append(runs, fmt.Sprint(g.Sensor, g.From, g.To))
		}
	}
	slices.Sort(runs)
	return fmt.Sprint(runs, a.Subregions[0].Retired)
}

func (w *walks) expect(q query.Query, s int) string {
	var runs []string
	retired := 0
	for _, k := range w.walkers {
		var first api.Time
		anyExcused := false
		for p := w.plan.LastDue(k.id, q.From) + 1; p <= w.plan.LastDue(k.id, q.To) && w.plan.Kind(k.id) == q.Kind; p++ {
			_, heard := k.heard[p]
			owed, excused := w.standing(k, p)
			charged, at := !heard && owed && w.reaches(k, p, s), w.plan.TimeOf(roster.Slot{Sensor: k.id, Period: p}).Stamp()
			anyExcused = anyExcused || charged && excused
			switch {
			case !charged || excused:
				first = 0
			case first == 0:
				first, runs = at, append(runs, fmt.Sprint(k.id, at, at))
			default:
				runs[len(runs)-1] = fmt.Sprint(k.id, first, at)
			}
		}
		if anyExcused {
			retired++
		}
	}
	slices.Sort(runs)
	return fmt.Sprint(runs, retired)
}

func (w *walks) open(reports []ledger.Verified, orders []ledger.Order) *ledger.Ledger {
	now := w.plan.PeriodStart(walkPeriods)
	l, err := ledger.Open(now, w.plan, disk.NewMemory(), keys.Authority{}, roster.Span{First: 1, Last: 3})
	if err != nil {
		w.Fatal(err)
	}
	w.random.Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
	l.Enter(reports[:len(reports)/2])
	for _, i := range w.random.Perm(len(orders)) {
		l.Obey(orders[i])
	}
	l.Enter(reports[len(reports)/2:])
	return l
}

// fromBasis returns a ledger that has only the window's periods and what Basis names.
func (w *walks) fromBasis(q query.Query, reports []ledger.Verified) *ledger.Ledger {
	orders, refs := w.ledger.Basis(q, roster.Span{First: 1, Last: 3})
	// Those of missing readings point into the window, all of whose reports are taken anyway.
	refs = slices.DeleteFunc(refs, func(ref ledger.Reference) bool {
		return ref.Missing && w.plan.PeriodAt(q.From) <= ref.Period && ref.Period <= w.plan.PeriodAt(q.To)
	})
	// On each side, a digest in each of the three subregions and a reading.
	readings := slices.DeleteFunc(slices.Clone(refs), func(ref ledger.Reference) bool {
		return !slices.ContainsFunc(w.walkers, func(k *walker) bool {
			at, heard := k.heard[ref.Period]
			return k.id == ref.Sensor && heard && at.east-at.west < w.plan.Length
		})
	})
	if len(readings) > 2*len(w.walkers) || len(refs) > 2*4*len(w.walkers) || slices.ContainsFunc(orders, func(o ledger.Order) bool { return w.plan.Kind(o.Sensor) != q.Kind }) {
		w.Fatalf("more than a proof needs: %v, %v", orders, refs)
	}
	return w.open(slices.DeleteFunc(slices.Clone(reports), func(t ledger.Verified) bool {
		slot := t.Slot
		if !t.HasReading {
			slot = t.Witnessed[0].Slot
		}
		inWindow := w.plan.PeriodAt(q.From) <= slot.Period && slot.Period <= w.plan.PeriodAt(q.To)
		return !inWindow && !slices.ContainsFunc(refs, func(lead ledger.Reference) bool { return lead.Slot == slot })
	}), orders)
}

func (w *walks) compareSensors() {
	end := w.plan.PeriodStart(walkPeriods) - 1
	for i, got := range w.ledger.Sensors(walkHome, end) {
		k := w.walkers[i]
		last, newest := w.whole(walkHome, 0), roster.Period(-1)
		for p, at := range k.heard {
			if p > newest {
				last, newest = at, p
			}
		}
		listed := slices.ContainsFunc(w.ledger.SilentIn(last.subregion, end), func(s api.Sensor) bool { return s.Sensor == got.Sensor })
		elsewhere := slices.ContainsFunc(w.ledger.SilentIn(last.subregion%3+1, end), func(s api.Sensor) bool { return s.Sensor == got.Sensor })
		_, retired := w.standing(k, walkPeriods+1)
		owed, _ := w.standing(k, walkPeriods-1)
		if got.Subregion != last.subregion || got.X != (last.west+last.east)/2 || newest >= 0 && *got.LastHeard != last.at.Stamp() ||
			owed && (got.State == "retired") != retired || got.State == "silent" && newest == walkPeriods-1 || listed != (got.State == "silent") || elsewhere {
			w.Fatalf("%+v, listed %v, but it was last heard %+v under %v", got, listed, last, k.orders)
		}
	}
}

func TestSilenceIsChargedExactlyWhereTheSensorCanHaveBeen(t *testing.T) {
	config := roster.DefaultConfig(1e15, 5)
	config.Sensors, config.Spares, config.Length = []int{1, 1, 3, 1, 1}, 1, 200
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(12) {
		w := &walks{T: t, random: rand.New(rand.NewPCG(seed, 1)), plan: plan}
		var reports []ledger.Verified
		var orders []ledger.Order
		for _, id := range plan.Members(walkHome) {
			reports = append(reports, w.walk(id)...)
			orders = append(orders, w.walkers[len(w.walkers)-1].orders...)
		}
		w.ledger = w.open(reports, orders)
		w.compareSensors()
		for i := range 30 {
			moment := func() roster.Time {
				return plan.TimeOf(roster.Slot{Sensor: w.walkers[w.random.IntN(len(w.walkers))].id, Period: roster.Period(w.random.IntN(walkPeriods))})
			}
			from, to := moment(), moment()
			q := query.Query{Kind: roster.Kind(i % 2), Values: roster.AllValues, From: min(from, to), To: max(from, to), Watermark: plan.PeriodStart(walkPeriods)}
			if i > 3 {
				q.From = max(q.From, q.To.Add(-5*plan.Period))
			}
			proven := w.fromBasis(q, reports)
			for s := 1; s <= 3; s++ {
				if got, again, want := w.ask(w.ledger, q, s), w.ask(proven, q, s), w.expect(q, s); got != want || again != want {
					t.Fatalf("seed %d, subregion %d, %+v:\ngot        %s\nfrom basis %s\nwant       %s", seed, s, q, got, again, want)
				}
			}
		}
	}
}
