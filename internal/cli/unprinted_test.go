package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

// countdown ends a watch once it has written so many answers.
type countdown struct {
	strings.Builder
	// Each mark that is written is one answer.
	mark string
	left int
	end  context.CancelFunc
}

func (c *countdown) Write(b []byte) (int, error) {
	if c.left -= strings.Count(string(b), c.mark); c.left <= 0 {
		c.end()
	}
	return c.Builder.Write(b)
}

// watchJSON returns the standard error of a watch that prints so many answers.
func watchJSON(t *testing.T, serve http.HandlerFunc, answers int) string {
	t.Helper()
	return watchAs(t, "json", serve, &countdown{mark: "\n", left: answers})
}

func watchAs(t *testing.T, format string, serve http.HandlerFunc, out *countdown) string {
	t.Helper()
	server := httptest.NewServer(serve)
	defer server.Close()
	c, err := client.New(client.Config{Servers: []string{server.URL}, Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, end := context.WithCancel(t.Context())
	defer end()
	var stderr strings.Builder
	cmd := new(cobra.Command)
	cmd.SetContext(ctx)
	out.end = end
	cmd.SetOut(out)
	cmd.SetErr(&stderr)
	f := queryFlags{format: format, every: time.Nanosecond, query: api.Query{Kind: "pressure", Last: time.Minute}}
	_ = f.follow(cmd, c) // it is the last label's status
	return stderr.String()
}

func sendEvent(w io.Writer, name string, data any) {
	text, _ := json.Marshal(data)
	fmt.Fprintf(w, "event: %s\ndata: %s\n\n", name, text)
}

func labelOf(a *api.Answer) api.Labeling {
	return api.Labeling{Label: a.Label, Watermark: a.Watermark, From: a.From, To: a.To, Asked: a.To, Subregions: a.Subregions}
}

func TestAWatchThatHasTurnedToPollingSaysWhatHasLeftItsWindow(t *testing.T) {
	first := sampleAnswer(api.GapsExplained)
	var streams, polls atomic.Int64
	stderr := watchJSON(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !strings.HasSuffix(r.URL.Path, "/stream"):
			a, by := sampleAnswer(api.Complete), api.Time(polls.Add(1))*10_000
			a.From, a.To, a.Watermark, a.Gaps, a.Readings = a.From+by, a.To+by, a.Watermark+by, nil, nil
			if by == 10_000 {
				a.Gaps = []api.Gap{{Subregion: 40, From: a.From + 5, To: a.From + 5}}
			}
			replying(http.StatusOK, a)(w, r)
		case streams.Add(1) == 1:
			sendEvent(w, api.AnswerEvent, first)
			sendEvent(w, api.LabelEvent, labelOf(first))
		default:
			replying(http.StatusBadRequest, api.Problem{Status: http.StatusBadRequest})(w, r)
		}
	}, 5)
	// One gap was the stream's, and one a poll's.
	for _, want := range [][2]api.Time{{0, 10_000}, {10_000, 20_000}} {
		if flags := fmt.Sprintf("--subregions 40 --from %v --to %v", first.From+want[0], first.From+want[1]); !strings.Contains(stderr, flags) {
			t.Errorf("it does not say to ask for %s:\n%s", flags, stderr)
		}
	}
}

func TestAJSONWatchPrintsWhatCameAndLeftBetweenTwoAnswers(t *testing.T) {
	stderr := watchJSON(t, func(w http.ResponseWriter, _ *http.Request) {
		a := sampleAnswer(api.GapsExplained)
		came := api.Entries{Readings: []api.Reading{{Sensor: 7, Subregion: 40, Time: a.From + 9, Value: 172}},
			Gaps: []api.Gap{{Sensor: 9, Subregion: 40, From: a.From + 9, To: a.From + 9, Band: &api.Band{new(160.0), nil}}}}
		sendEvent(w, api.AnswerEvent, a)
		sendEvent(w, api.LabelEvent, labelOf(a))
		sendEvent(w, api.ChangeEvent, api.Change{Entries: came})
		sendEvent(w, api.ChangeEvent, api.Change{Gone: came})
		sendEvent(w, api.ChangeEvent, api.Change{Gone: entriesOf(a)})
		a.From += 5000
		sendEvent(w, api.LabelEvent, labelOf(a))
	}, 2)
	if strings.Count(stderr, "late  ") != 2 || !strings.Contains(stderr, "sensor 7  172") || !strings.Contains(stderr, "sensor 9 ") {
		t.Errorf("it says:\n%s", stderr)
	}
}

func TestATextWatchPrintsOnceWhatNoLabelsAnswerHas(t *testing.T) {
	out := &countdown{mark: "label  ", left: 2}
	watchAs(t, "text", func(w http.ResponseWriter, _ *http.Request) {
		a := sampleAnswer(api.GapsExplained)
		row := func(sensor int) api.Entries {
			return api.Entries{Readings: []api.Reading{{Sensor: sensor, Subregion: 40, Time: a.From + 9, Value: 172}}}
		}
		pass := func(came api.Entries) {
			sendEvent(w, api.ChangeEvent, api.Change{Entries: came})
			sendEvent(w, api.ChangeEvent, api.Change{Gone: came})
			a.From += 5000
			sendEvent(w, api.LabelEvent, labelOf(a))
		}
		a.Readings, a.Gaps, a.Pending = row(701).Readings, nil, nil
		sendEvent(w, api.AnswerEvent, a)
		sendEvent(w, api.ChangeEvent, api.Change{Gone: entriesOf(a), Late: new(row(702))})
		pass(row(703))
		a.Label, a.Subregions = api.Complete, sampleAnswer(api.Complete).Subregions
		pass(row(704))
	}, out)
	for sensor := 701; sensor <= 704; sensor++ {
		if n := strings.Count(out.String(), fmt.Sprintf("sensor %d  172", sensor)); n != 1 {
			t.Errorf("the reading of sensor %d is printed %d times:\n%s", sensor, n, out)
		}
	}
}

func TestAWatchPrintsTheGapsThatCameAndLeftBetweenTwoLines(t *testing.T) {
	silence := func(sensor int, from, to api.Time) api.Gap {
		return api.Gap{Sensor: sensor, From: from, To: to, Cause: api.Undetermined}
	}
	withheld := api.Gap{Sensor: 4, From: 55, To: 55, Cause: api.Withheld, Band: new(api.Band), Value: new(90.0)}
	var u unprinted
	u.passed(&api.Answer{From: 0, Gaps: []api.Gap{silence(1, 10, 20), silence(2, 20, 20)}})
	for _, g := range []api.Gap{silence(1, 20, 20), silence(2, 20, 30), silence(3, 40, 40), silence(3, 40, 50), silence(3, 50, 50), withheld, silence(5, 70, 70)} {
		u.take(api.Event{Change: &api.Change{Entries: api.Entries{Gaps: []api.Gap{g}}}})
	}
	got := u.passed(&api.Answer{From: 60, Gaps: []api.Gap{silence(5, 70, 70)}}).Gaps
	if want := []api.Gap{silence(2, 20, 30), silence(3, 40, 50), withheld}; !slices.Equal(got, want) {
		t.Errorf("it prints %+v; want %+v", got, want)
	}
	if again := u.passed(&api.Answer{From: 90}).Gaps; again != nil {
		t.Errorf("it prints %+v again", again)
	}
}
