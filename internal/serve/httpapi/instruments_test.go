package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export/manifest"
)

// firstSlot is ten minutes before the network began.
var firstSlot = (start.Stamp()/60_000 - 10) * 60_000

// declareGauges gives the first shard "west" and the second "east". Each owes a reading a minute.
func (w *world) declareGauges() {
	var change api.InstrumentsChange
	for name, subregion := range map[string]int{"west": 1, "east": 6} {
		change.Instruments = append(change.Instruments, api.Instrument{Name: name, Quantity: "level", Unit: "m", KM: new(w.plan.KM(subregion, 9)),
			Interval: api.Duration(time.Minute), Delay: new(api.Duration(0)), From: firstSlot})
	}
	must(w.client(0).ApplyInstruments(w.Context(), change))
}

// slotsOf returns a post that gives some slots their own numbers.
func slotsOf(name string, slots ...int) string {
	text := "instrument,time,value\n"
	for _, slot := range slots {
		text += fmt.Sprintf("%s,%v,%d\n", name, firstSlot+api.Time(slot)*60_000, slot)
	}
	return text
}

// fiveSlots asks about the first five.
func fiveSlots(names ...string) api.InstrumentQuery {
	return api.InstrumentQuery{Names: names, Window: api.Window{From: firstSlot - 1, To: firstSlot + 4*60_000}}
}

// sketch gives each part's label, and the value or cause of each slot.
func sketch(a *api.InstrumentAnswer) string {
	words := []string{string(a.Label)}
	for _, p := range a.Instruments {
		words = append(words, "|", p.Name, string(p.Label))
		for row := range p.Rows() {
			if row.Gap != "" {
				words = append(words, string(row.Gap))
			} else {
				words = append(words, fmt.Sprint(row.Value))
			}
		}
	}
	return strings.Join(words, " ")
}

func (w *world) requireSketch(server int, q api.InstrumentQuery, want string) {
	w.Helper()
	if got := sketch(must(w.client(server).InstrumentReadings(w.Context(), q))); got != want {
		w.Errorf("server %d has %q, and should have %q", server, got, want)
	}
}

func TestAPostAtAnyServerIsInTheNextAnswerOfEveryOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.declareGauges()
	gateway := w.addGateway(t)
	for slot := range 5 { // which is also the server that takes it
		body := slotsOf("west", slot) + strings.SplitN(slotsOf("east", slot), "\n", 2)[1]
		if slot == 2 {
			body = slotsOf("west", slot) + fmt.Sprintf("east,%v,NAN", firstSlot+120_000)
		}
		if posted := must(w.client(slot).Post(t.Context(), []byte(body))); *posted != (api.Posted{Readings: 2, Instruments: 2}) {
			t.Errorf("the reply is %+v", posted)
		}
	}
	must(w.client(1).Post(t.Context(), []byte(slotsOf("west", 0, 1, 2, 3, 4))))
	for server := range w.web {
		w.requireSketch(server, fiveSlots(), "gaps-explained | east gaps-explained 0 1 no-value 3 4 | west complete 0 1 2 3 4")
	}
	must(w.client(gateway).Post(t.Context(), fmt.Appendf(nil, `[{"bt": %d, "n": "east", "t": 120, "v": 2}, {"n": "west", "v": 9.5}]`, firstSlot/1000)))
	w.requireSketch(0, fiveSlots(), "suspect | east complete 0 1 2 3 4 | west suspect 0 9.5 1 2 3 4")

	if reply, body := w.request(http.MethodPost, postPath, operatorToken, slotsOf("east", 5)+"west,soon,1"); reply.StatusCode != http.StatusBadRequest || !strings.Contains(body, "line 3") {
		t.Errorf("a bad post: %s %s", reply.Status, body)
	}
	later := fiveSlots("east")
	later.From, later.To = later.To, later.To+60_000
	reply, body := w.requestAt(gateway, http.MethodGet, instrumentReadingsPath+"?format=csv&"+later.Values().Encode(), viewerToken, "")
	if want := fmt.Sprintf(",false,gaps-explained,%v,,not-posted\n", later.To); reply.Header.Get(api.LabelHeader) != "gaps-explained" || !strings.HasSuffix(body, want) {
		t.Errorf("after a bad post: %s", body)
	}
	w.kill(2)
	w.kill(3)
	w.requireSketch(0, fiveSlots(), "unavailable | east unavailable | west suspect 0 9.5 1 2 3 4")
}

func TestAnInstrumentsStepsAreTheDaysOfTheirZone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	began := must(api.ParseTime("2025-03-28T23:00:00Z"))
	in := api.Instrument{Name: "tide", Quantity: "level", Unit: "m", KM: new(w.plan.KM(6, 0)), Interval: api.Duration(time.Hour), From: began}
	must(w.client(0).ApplyInstruments(t.Context(), api.InstrumentsChange{Instruments: []api.Instrument{in}}))
	body := "time,tide\n"
	for hour := range api.Time(60) {
		body += fmt.Sprintf("%v,%d\n", began+hour*3_600_000, hour)
	}
	must(w.client(0).Post(t.Context(), []byte(body)))
	a := must(w.client(0).InstrumentReadings(t.Context(), api.InstrumentQuery{Window: api.Window{From: began, To: began + 71*3_600_000}, Step: "1d", Zone: "Europe/Amsterdam"}))
	_, rows, _ := strings.Cut(string(a.AppendCSV(nil, true)), ",false,")
	for _, want := range []string{
		"complete,2025-03-28T23:00:00.000Z,2025-03-29T23:00:00.000Z,24,0,1,12.5,24\n",
		"complete,2025-03-29T23:00:00.000Z,2025-03-30T22:00:00.000Z,23,0,25,36,47\n", // summer time begins
		"gaps-explained,2025-03-30T22:00:00.000Z,2025-03-31T22:00:00.000Z,12,12,48,53.5,59\n",
	} {
		if !strings.Contains(rows, want) || strings.Count(rows, "\n") != 3 {
			t.Errorf("no %q in\n%s", want, rows)
		}
	}
}

func TestAPostersTokenCanOnlyPost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.declareGauges()
	token := must(w.client(0).AddToken(t.Context(), api.TokenRequest{Name: "logger", Role: api.RolePoster})).Secret
	gateway := w.addGateway(t)
	for _, server := range []int{0, gateway} {
		for _, r := range slices.Concat(routes, privateRoutes) {
			path, body, want := strings.NewReplacer("{id}", "1", "{name}", "dana").Replace(r.path), "{}", http.StatusForbidden
			switch {
			case r.needs == anyone:
				continue
			case r.path == postPath:
				body, want = slotsOf("east", 0), http.StatusOK
			case r.path == "/v1/instruments/schedules":
				path, want = path+"?names=east", http.StatusOK
			}
			if reply, text := w.requestAt(server, r.method, path, token, body); reply.StatusCode != want {
				t.Errorf("server %d, %s: %s %s", server, path, reply.Status, text)
			}
		}
		if reply, _ := w.requestAt(server, http.MethodPost, postPath, viewerToken, slotsOf("east", 1)); reply.StatusCode != http.StatusForbidden {
			t.Errorf("a viewer's post: %s", reply.Status)
		}
	}
	must(w.client(0).RevokeToken(t.Context(), "logger", api.Note{}))
	if reply, _ := w.requestAt(2, http.MethodPost, postPath, token, slotsOf("east", 2)); reply.StatusCode != http.StatusUnauthorized {
		t.Errorf("a revoked token's post: %s", reply.Status)
	}
	w.requireSketch(3, fiveSlots("east"), "gaps-explained | east gaps-explained 0 not-posted not-posted not-posted not-posted")
}

func TestAProcessThatLacksAPostCallsNothingMissingAndHoldsNoSensorBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.declareGauges()
	w.paced.Store(true)
	w.noPosts.Store(true)
	must(w.client(0).Post(t.Context(), []byte(slotsOf("west", 0, 1, 2, 3, 4))))
	reply, body := w.requestAt(1, http.MethodGet, instrumentReadingsPath+"?"+fiveSlots("west").Values().Encode(), viewerToken, "")
	if reply.Header.Get(api.LabelHeader) != "unavailable" || reply.Header.Get(api.DegradedHeader) == "" || !strings.Contains(body, `"gaps":[]`) {
		t.Errorf("control 1 says %v %s", reply.Header, body)
	}
	if got := sketch(must(w.client(1, 0).InstrumentReadings(t.Context(), fiveSlots("west")))); got != "complete | west complete 0 1 2 3 4" {
		t.Errorf("a client of both replicas has %q", got)
	}
	posted := w.now()
	w.eventually("the sensors' watermark has passed the post", func() bool {
		a := must(w.client(1).Query(t.Context(), api.Query{Kind: "pressure", Subregions: api.Subregions{1}, Last: time.Minute}))
		if a.Label == api.Unavailable {
			t.Fatalf("the sensors are %+v", a.Subregions)
		}
		return a.Watermark > posted.Add(2*w.plan.Deadline).Stamp()
	})
	w.noPosts.Store(false)
	w.eventually("control 1 has the post", func() bool {
		return must(w.client(1).InstrumentReadings(t.Context(), fiveSlots("west"))).Label == api.Complete
	})
}

func TestAStreamOfInstrumentsSendsEachReadingOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.declareGauges()
	must(w.client(0).Post(t.Context(), []byte(slotsOf("east", 0))))
	req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, w.web[0].URL+instrumentStreamPath+"?names=east&last=1h", nil))
	req.Header.Set("Authorization", "Bearer "+viewerToken)
	resp, err := w.web[0].Client().Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	var values []float64
	for lines := bufio.NewScanner(resp.Body); len(values) < 3 && lines.Scan(); {
		var event api.InstrumentAnswer
		if data, found := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); !found || json.Unmarshal(data, &event) != nil || len(event.Instruments) == 0 {
			continue
		}
		for _, r := range event.Instruments[0].Readings {
			values = append(values, r.Value)
			must(w.client(3).Post(t.Context(), []byte(slotsOf("east", 0, 5-len(values)))))
		}
	}
	if !slices.Equal(values, []float64{0, 4, 3}) {
		t.Errorf("it sent %v", values)
	}
}

func TestAnExportHasTheInstrumentsAndGainsWhatIsPostedLate(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t, 4*time.Minute), t.TempDir()
	w.declareGauges()
	must(w.client(0).Post(t.Context(), []byte(slotsOf("east", 9, 10, 11, 12))))
	first := must(w.client(0).SaveExport(t.Context(), dir, twoMinutes))
	must(w.client(0).Post(t.Context(), []byte(slotsOf("west", 9, 10, 11, 12))))
	must(w.client(0).SaveExport(t.Context(), dir, twoMinutes))
	second := must(manifest.Verify(dir, authorityKey))
	each := first.Rows["instrument_readings"]
	if each < 2 || first.Rows["instrument_gaps"] == 0 || second.Rows["instrument_readings"] != 2*each || second.Rows["instrument_gaps"] != 0 {
		t.Errorf("it had %v, and then %v", first.Rows, second.Rows)
	}
	if _, err := manifest.Of(slices.DeleteFunc(second.Pieces, func(p api.ExportPiece) bool { return p.Kind == api.InstrumentsKind })); err == nil {
		t.Error("it is whole without the instruments")
	}
}
