package check

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

func about(t *testing.T, name string, got, want time.Duration) {
	t.Helper()
	if got != want && (got < want || got > want+want/100) {
		t.Errorf("%s is %v, want %v", name, Took(got), Took(want))
	}
}

// watch asks the watcher's query at a time, and is shown the rows in subregion 1.
func watch(c *Checker, at api.Time, label api.Label, rows ...api.Reading) {
	c.Exchange(&loadgen.Exchange{
		Query: loadgen.Query{Class: loadgen.Watch, Query: api.Query{Kind: "pressure", Above: new(80.0), Subregions: api.Span(1, 1), Last: 2 * time.Minute}},
		Due:   nanos(at), Sent: nanos(at), Received: nanos(at),
		Answer: &api.Answer{
			Label: label, Watermark: at - 18*second, From: at - 2*minute, To: at,
			Subregions: []api.Part{{Subregion: 1, Label: label, Reason: "why"}}, Readings: rows,
		},
	})
}

func TestTimeToSurfaceRunsUntilAClientSeesTheReading(t *testing.T) {
	c := New(Options{Subregions: subregions})
	for _, e := range []truth.Event{
		produce(2, start-second, 90, 1), // before the watcher began
		produce(4, timeOf(4), 90, 1), {Event: truth.Attacked, Sensor: 4, Time: timeOf(4), At: timeOf(5), By: "sensor 7"},
		produce(6, timeOf(6), 90, 1), // never shown
		produce(8, timeOf(8), 80, 1), // not alarming
		{Event: truth.Fault, What: truth.Kill, Who: "storage 1", Subregion: 1, At: timeOf(20)},
		produce(22, timeOf(22), 90, 1),
		produce(60, timeOf(60), 90, 1), // too near the end
	} {
		c.Record(e)
	}
	row := func(id int) api.Reading { return api.Reading{Sensor: id, Subregion: 1, Time: timeOf(id), Value: 90} }
	watch(c, start, api.Unavailable)
	watch(c, timeOf(7), api.Unavailable, row(4))
	watch(c, timeOf(30), api.Unavailable, row(4), row(22))
	watch(c, timeOf(55), api.Unavailable)
	watch(c, timeOf(80), api.Unavailable)

	s := c.Result().Surface
	if s.All.Count() != 2 || s.Attacked.Count() != 1 || s.NodeDown.Count() != 1 {
		t.Errorf("counted %v, attacked %v, node down %v", &s.All, &s.Attacked, &s.NodeDown)
	}
	about(t, "the median", s.All.Quantile(0.5), 3*time.Second)
	about(t, "the worst", s.All.Quantile(1), Infinite)
	about(t, "attacked", s.Attacked.Quantile(1), 3*time.Second)
	about(t, "node down", s.NodeDown.Quantile(1), 8*time.Second)
}

func TestRecoveryRunsFromTheRepairToTheFirstUsableAnswer(t *testing.T) {
	c := New(Options{Subregions: subregions})
	c.Record(truth.Event{Event: truth.Fault, What: truth.Wipe, Who: "storage 1", Subregion: 1, At: timeOf(1)})
	watch(c, timeOf(2), api.Unavailable)
	c.Record(truth.Event{Event: truth.Repair, Who: "storage 1", Subregion: 1, At: timeOf(10)})
	watch(c, timeOf(12), api.Unavailable)
	watch(c, timeOf(14), api.Complete)
	watch(c, timeOf(16), api.Complete)
	about(t, "recovery", c.Result().Recovery.Quantile(1), 4*time.Second)
}

func TestWaitsCountFromTheDueTimeAndErrorsAreInfinite(t *testing.T) {
	c := New(Options{Subregions: subregions})
	for i := range api.Time(1000) {
		x := newWorld().Exchange
		x.Due -= nanos(8 + i/50*10*second*api.Time(count(i >= 950)))
		if i == 999 {
			x.Answer, x.Error = nil, "refused"
		}
		c.Exchange(&x)
	}
	waits := c.Result().Waits
	about(t, "the median", waits.All.Quantile(0.5), 10*time.Millisecond)
	about(t, "p99", waits.All.Quantile(0.99), 190*time.Second+10*time.Millisecond)
	about(t, "the worst window", time.Duration(waits.WorstWindow), Infinite)
}

func TestGuardsCountOnlyHealthyParts(t *testing.T) {
	for _, tc := range []struct {
		faultIn int
		want    Ratio
	}{{1, Ratio{0, 0}}, {2, Ratio{1, 1}}, {3, Ratio{1, 2}}} {
		w := newWorld()
		w.fault("slow", "storage 7", tc.faultIn, timeOf(5))
		w.repair("storage 7", tc.faultIn, timeOf(6))
		if got := w.check(Options{}).HealthyComplete; got != tc.want {
			t.Errorf("with a fault in subregion %d: %v complete, want %v", tc.faultIn, got, tc.want)
		}
	}
}

func TestEachGuardCanBeMissed(t *testing.T) {
	for name, plant := range map[string]func(*world){
		"delivered by the watermark": func(w *world) { w.add(produce(99, timeOf(50), 1, 5)) },
		"two witnesses in a minute": func(w *world) {
			w.events[3].Carrier = w.events[2].Carrier
			w.add(produce(99, timeOf(90), 1, 5))
		},
		"healthy parts complete":    func(*world) {},
		"healthy parts unavailable": func(w *world) { w.label(api.Unavailable) },
		"healthy parts suspect":     func(w *world) { w.label(api.Suspect) },
		"natural loss undetermined": func(w *world) { w.Answer.Gaps[0].Cause = api.Undetermined },
		"needless gaps":             (*world).storedAsGap,
	} {
		missed := "guard MISSED    " + name
		w := newWorld()
		plant(w)
		if text := w.check(Options{}).Summary(); !strings.Contains(text, missed) {
			t.Errorf("%s held:\n%s", name, text)
		}
		w = newWorld()
		w.completed()
		if text := w.check(Options{}).Summary(); strings.Contains(text, missed) {
			t.Errorf("%s is missed with nothing lost:\n%s", name, text)
		}
	}
}

func TestAlarmsAreJudgedAgainstTheAttackers(t *testing.T) {
	w := newWorld()
	w.capture("sensor 7", 1)
	for range 3 {
		w.add(truth.Event{Event: truth.Attacked, Sensor: witnessed, Time: timeOf(witnessed), At: timeOf(13), By: "sensor 7"})
	}
	w.observe(timeOf(30), []api.Alarm{
		{ID: "a", Kind: api.Misbehaviour, Subregions: []int{1}, Suspects: []string{"sensor 6", "sensor 7"}},
		{ID: "b", Kind: api.Misbehaviour, Subregions: []int{6}},
	})
	r := w.check(Options{})
	if r.MisbehaviourAlarms != 2 || r.FalseAlarms != 1 {
		t.Errorf("%d alarms, %d false", r.MisbehaviourAlarms, r.FalseAlarms)
	}
	if m := r.Masking[0]; m.Drops != 3 || m.Readings != 1 || !m.Culprit || m.Suspects != 2 || *m.Alarm != timeOf(30) {
		t.Errorf("masking: %+v", m)
	}
}

func TestOldTruthIsForgottenButCounted(t *testing.T) {
	c := New(Options{Subregions: subregions, Keep: 10 * time.Minute})
	watch(c, start, api.Complete)
	const periods = 2880
	for i := range api.Time(periods) {
		for _, e := range store(0, start+i*30*second, 50, 1) {
			c.Record(e)
		}
	}
	if kept := len(c.history.sensors[0].slots) + len(c.history.subregions[1].series[0].times); kept > 60 {
		t.Errorf("%d entries kept after a day", kept)
	}
	if got := c.Result().Delivered; got != (Ratio{periods - 1, periods - 1}) {
		t.Errorf("delivered: %v", got)
	}
}

func TestResultsMergeThroughJSON(t *testing.T) {
	w := newWorld()
	w.Answer.Readings = nil
	one := w.check(Options{})
	text, err := json.Marshal(one)
	var read Result
	if err == nil {
		err = json.Unmarshal(text, &read)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got, want := Merged(one, &read).String(), Merged(one, one).String(); got != want || !strings.Contains(got, "2 in 2 answers") {
		t.Errorf("merged:\n%s\nwant:\n%s", got, want)
	}
}

func TestARecordedRunGivesTheSameResult(t *testing.T) {
	for _, tc := range plants {
		w := newWorld()
		tc.plant(w)
		dir := t.TempDir()
		w.save(t, dir)
		files, err := Find(dir)
		if err != nil {
			t.Fatal(err)
		}
		r, err := Recorded(t.Context(), files, Options{Network: dense})
		if err != nil {
			t.Fatal(err)
		}
		if (r.Broken[tc.rule] > 0) != (tc.rule != allowed) || len(r.Broken) > count(tc.rule != allowed) {
			t.Errorf("%s: want %q, got:\n%s", tc.name, tc.rule, r.Details())
		}
	}
}

func (w *world) save(t *testing.T, dir string) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, e := range w.events { // one file a kind, as if each had its own process
		writer, err := truth.Create(filepath.Join(dir, "truth"), e.Event)
		must(err)
		writer.Record(e)
		must(writer.Close())
	}
	must(os.Mkdir(filepath.Join(dir, loadgen.Folder), 0o700))
	files := map[string][]loadgen.Entry{loadgen.ExchangesSuffix: {{Exchange: &w.Exchange}}}
	for _, o := range w.observations {
		files[loadgen.ObservationsSuffix] = append(files[loadgen.ObservationsSuffix], loadgen.Entry{Observation: &o})
	}
	for suffix, entries := range files {
		recorder, err := loadgen.NewRecorder(filepath.Join(dir, loadgen.Folder, "run"+suffix),
			loadgen.Header{Subregions: subregions, Period: 30 * time.Second, LongestWindow: time.Hour})
		must(err)
		for _, e := range entries {
			must(recorder.Write(e))
		}
		must(recorder.Close())
	}
}

func TestScopesThatShareALoadCountItOnce(t *testing.T) {
	w := newWorld()
	merged := Merged(w.check(Options{Scope: &roster.Span{}}), w.check(Options{Scope: &roster.Span{First: 1, Last: subregions - 1}}))
	if got, want := merged.String(), w.check(Options{}).String(); got != want {
		t.Errorf("merged:\n%s\nwant:\n%s", got, want)
	}
}

func TestAQueryAsksAStarvedBackupToo(t *testing.T) {
	for node, want := range map[int]int64{1: 1, 2: 1, 3: 0} {
		w := newWorld()
		w.fault("slow", fmt.Sprint("storage ", node), node, start)
		if waits := w.check(Options{}).Waits; waits.Starved.Count() != want || waits.Elsewhere.Count() != 1-want {
			t.Errorf("with storage %d slow: starved %v, elsewhere %v", node, &waits.Starved, &waits.Elsewhere)
		}
	}
}
