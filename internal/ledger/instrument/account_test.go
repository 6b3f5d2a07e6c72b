package instrument

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
)

const epoch = 1_800_000_000

func gauge(interval, delay time.Duration) *api.Instrument {
	return &api.Instrument{Name: "river", Quantity: "level", Unit: "m", KM: new(0.1), Interval: api.Duration(interval), Delay: new(api.Duration(delay)), From: epoch * 1000}
}

func tableOf(in *api.Instrument, posts ...[]Reading) Table {
	t := Table{Disk: disk.NewMemory()}
	for _, post := range posts {
		t.Disk.Write(t.Add(KeyOf(in), AsSet(slices.Clone(post)))...)
	}
	return t
}

func TestPackedReadingsComeBackExactly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, value := range map[string]func() float64{
		"whole":    func() float64 { return float64(random.IntN(2000) - 1000) },
		"decimals": func() float64 { return float64(random.IntN(2000)-1000) / 1000 },
		"any":      random.NormFloat64,
		"extreme":  func() float64 { return []float64{1e100, -1e100, 5e-324, 1 << 53, 0, math.NaN()}[random.IntN(6)] },
	} {
		var set []Reading
		for range 500 {
			set = append(set, Reading{random.Int64N(epoch), value()})
		}
		set = AsSet(set)
		if back := Pack(set).AppendTo(nil); fmt.Sprint(back) != fmt.Sprint(set) {
			t.Errorf("%s values came back otherwise", name)
		}
	}
}

func TestALoggersReadingTakesTwoBytes(t *testing.T) {
	var set []Reading
	for i := range 1000 {
		set = append(set, Reading{epoch + 900*int64(i), math.Round(1176+300*math.Sin(float64(i)/50)) / 100})
	}
	if size := len(Pack(set)); size > 2*len(set)+20 {
		t.Errorf("they take %d bytes", size)
	}
}

func TestTheOrderOfPostsAndTheirRepeatsChangeNothing(t *testing.T) {
	random, in := rand.New(rand.NewPCG(2, 2)), gauge(time.Minute, 0)
	var posts [][]Reading
	for i := range 200 {
		value := []float64{math.NaN(), float64(random.IntN(40))}[min(1, random.IntN(8))]
		posts = append(posts, []Reading{{epoch, value}, {epoch + int64(i%50)*3000, value}})
	}
	contents := func() string {
		table, text := tableOf(in, posts...), ""
		table.Scan(KeyOf(in), 0, 2*epoch, func(r Reading) bool {
			text += fmt.Sprint(r)
			return true
		})
		return fmt.Sprint(text, table.Newest(KeyOf(in)))
	}
	first := contents()
	posts = append(posts, posts[:70]...)
	random.Shuffle(len(posts), func(i, j int) { posts[i], posts[j] = posts[j], posts[i] })
	if again := contents(); again != first {
		t.Errorf("the table had\n%s\nand in another order\n%s", first, again)
	}
}

// The model looks at each slot and each reading by itself.
func TestAnAccountAgreesWithAPlainModel(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 3))
		interval := []int64{60, 61, 900, 7200}[random.IntN(4)]
		in := gauge(time.Duration(interval)*time.Second, time.Duration(random.Int64N(3*interval))*time.Second)
		at := func(slots int64) api.Time {
			return api.Time((epoch-2*interval)*1000 + random.Int64N(slots*interval*1000))
		}
		if seed%3 == 0 {
			in.Until = in.From + api.Time(random.Int64N(30*interval*1000))
		}
		q := Question{From: at(20), Now: at(20) + api.Time(22*interval*1000)}
		q.To = q.From + 1 + api.Time(random.Int64N(30*interval*1000))
		var posted []Reading
		for slot := range int64(45) {
			for range []int{1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 0}[random.IntN(9+int(seed%3))] {
				r := Reading{epoch + slot*interval + random.Int64N(2)*(random.Int64N(interval)-interval/2), float64(random.IntN(3))}
				if seed%5 == 0 && random.IntN(10) == 0 {
					r.Value = math.NaN()
				}
				if InService(in, r.Time()) && r.Time() <= q.Now {
					posted = append(posted, r)
				}
			}
		}
		table := tableOf(in, posted)
		part, err := table.Account(in, q, "", math.MaxInt)
		if !Overlaps(in, q.From, q.To) {
			if part.Label != api.Unavailable {
				t.Fatalf("seed %d: a window out of service is %s", seed, part.Label)
			}
			continue
		}
		var rows []api.InstrumentRow
		conflict, missing, due := false, 0, 0
		for _, r := range AsSet(slices.Clone(posted)) {
			if r.Measured() && q.From < r.Time() && r.Time() <= q.To {
				conflict = conflict || len(rows) > 0 && rows[len(rows)-1].Time == r.Time()
				rows = append(rows, api.InstrumentRow{InstrumentReading: api.InstrumentReading{Time: r.Time(), Value: r.Value}})
			}
		}
		for slot := in.From; slot <= min(q.To, part.Watermark) && (in.Until == 0 || slot <= in.Until); slot += api.Time(interval * 1000) {
			cause := api.NotPosted
			for _, r := range posted {
				if ahead := r.Second - int64(slot/1000); -(interval/2) <= ahead && ahead < interval-interval/2 && cause != "" {
					cause = map[bool]api.Cause{false: api.NoValue}[r.Measured()]
				}
			}
			if slot <= q.From {
				continue
			}
			if due++; cause != "" {
				missing, rows = missing+1, append(rows, api.InstrumentRow{InstrumentReading: api.InstrumentReading{Time: slot}, Gap: cause})
				if slot > watermarkOf(in, q.Now) {
					t.Fatalf("seed %d: the watermark has passed a slot that may yet be filled", seed)
				}
			}
		}
		slices.SortStableFunc(rows, func(a, b api.InstrumentRow) int { return int(a.Time - b.Time) })
		label := map[[2]bool]api.Label{{}: api.Complete, {false, true}: api.GapsExplained, {true, false}: api.Suspect, {true, true}: api.Suspect}[[2]bool{conflict, missing > 0}]
		if got := slices.Collect(part.Rows()); err != nil || !slices.Equal(got, rows) || part.Label != label || part.Missing != missing || part.Due != due || part.Watermark < watermarkOf(in, q.Now) {
			t.Fatalf("seed %d: %v, %+v\nwant %s with %d of %d missing, and %v", seed, err, part, label, missing, due, rows)
		}

		for border := q.From; border < q.To; border += 1 + api.Time(random.Int64N(5000*interval)) {
			q.Borders = append(q.Borders, border)
		}
		q.Borders = append(q.Borders, q.To)
		series, _ := table.Account(in, q, "", 0)
		for _, step := range series.Steps {
			want := api.InstrumentStep{From: step.From, To: step.To}
			sum := 0.0
			for _, row := range rows {
				if step.From < row.Time && row.Time <= step.To && row.Gap != "" {
					want.Missing++
				} else if step.From < row.Time && row.Time <= step.To {
					want.Count, sum = want.Count+1, sum+row.Value
				}
			}
			if step.Count != want.Count || step.Missing != want.Missing || step.Count > 0 && *step.Mean != sum/float64(step.Count) || step.Missing > 0 && step.Label == api.Complete {
				t.Fatalf("seed %d: a step is %+v, and should be %+v", seed, step, want)
			}
			rows = slices.DeleteFunc(rows, func(row api.InstrumentRow) bool { return step.From < row.Time && row.Time <= step.To })
		}
		if len(rows) > 0 || series.Label != label || len(series.Steps) != q.Rows(in) {
			t.Fatalf("seed %d: the series is %s, and no step has %v", seed, series.Label, rows)
		}
	}
}

func TestASilentInstrumentIsNotCompleteInAWindowThatOwesNothingYet(t *testing.T) {
	const quarter = 900
	in := gauge(15*time.Minute, 30*time.Minute)
	second := func(s int64) api.Time { return api.Time(epoch+s) * 1000 }
	now := second(10*quarter + 600)
	for name, tc := range map[string]struct {
		lastSlot int64
		from, to api.Time
		want     api.Label
	}{
		"silent, within the delay":           {3, second(9*quarter + 60), now, api.Unavailable},
		"silent, for just over the delay":    {3, second(8*quarter + 540), now, api.Unavailable},
		"silent, since its last slot":        {3, second(10*quarter + 60), now, api.Unavailable},
		"silent, with a slot that is due":    {3, second(7*quarter + 60), now, api.GapsExplained},
		"silent, between two slots long ago": {3, second(5*quarter + 60), second(5*quarter + 120), api.Complete},
		"sound, since its last slot":         {10, second(10*quarter + 60), now, api.Complete},
		"sound, with a slot on its way":      {9, second(9*quarter + 60), now, api.Complete},
	} {
		var posted []Reading
		for slot := range tc.lastSlot + 1 {
			posted = append(posted, Reading{epoch + slot*quarter - 400, 1})
		}
		part, err := tableOf(in, posted).Account(in, Question{From: tc.from, To: tc.to, Now: now}, "", math.MaxInt)
		if err != nil || part.Label != tc.want {
			t.Errorf("%s: the part is %s, and should be %s: %+v, %v", name, part.Label, tc.want, part, err)
		}
	}
}

func TestATableInDoubtCallsNothingMissingOrComplete(t *testing.T) {
	in := gauge(time.Minute, 0)
	table := tableOf(in, []Reading{{epoch, 1}, {epoch + 120, 3}})
	for _, borders := range [][]api.Time{nil, {epoch*1000 - 1, (epoch + 60) * 1000, (epoch + 120) * 1000}} {
		part, err := table.Account(in, Question{From: epoch*1000 - 1, To: (epoch + 120) * 1000, Now: (epoch + 600) * 1000, Borders: borders}, "cut off", 10)
		vouched := func(s api.InstrumentStep) bool { return s.Label != api.Unavailable || s.Missing > 0 }
		if err != nil || part.Label != api.Unavailable || part.Missing+len(part.Gaps) > 0 || slices.ContainsFunc(part.Steps, vouched) || borders == nil && len(part.Readings) != 2 {
			t.Errorf("%+v, %v", part, err)
		}
	}
	if _, err := table.Account(in, Question{From: 1, To: 2 * epoch * 1000, Now: 2 * epoch * 1000}, "", 1); !errors.Is(err, ErrTooMany) {
		t.Errorf("two readings passed for one: %v", err)
	}
}
