package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestEventsAreSignedWithTheTrueTimeThoughTheClockIsWrong(t *testing.T) {
	t.Parallel()
	type delivery struct {
		header http.Header
		body   []byte
	}
	deliveries := make(chan delivery, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		deliveries <- delivery{r.Header, must(io.ReadAll(r.Body))}
	}))
	t.Cleanup(receiver.Close)
	w := newWorld(t, settled, func(o *Options) { o.Webhook = receiver.URL })
	w.skew[0].Store(int64(-time.Hour))
	w.eventually("the clock is known to be wrong", func() bool {
		verdict, _ := w.controls[0].Clock(w.clockOf(0))
		return verdict.Wrong()
	})
	inBackground(t, w.servers[0].webhook.Run)
	d := <-deliveries
	signed := roster.TimeOf(time.Unix(must(strconv.ParseInt(d.header.Get("webhook-timestamp"), 10, 64)), 0))
	if signed.Sub(w.now()).Abs() > 5*time.Minute {
		t.Errorf("at %v it signs with %v", w.now(), signed)
	}
	if err := must(standardwebhooks.NewWebhook(authority.Webhook(roster.DistrictID{}))).VerifyIgnoringTimestamp(d.body, d.header); err != nil {
		t.Error(err)
	}
}

func TestADangerIsToldBeforeTheProcessHasCaughtUpAndOtherAlarmsAfterwards(t *testing.T) {
	t.Parallel()
	const flooded = 2
	w := newWorld(t, 0)
	w.runFor(settled)
	w.unaudited.Store(true)
	w.restart(0)
	w.restart(1)
	kinds := func(replica int) (all []api.AlarmKind) {
		for _, a := range w.servers[replica].webhook.NewViews()().Alarms {
			all = append(all, a.Kind)
		}
		return all
	}
	for range 4 {
		w.runFor(w.plan.Period)
		w.carryOut(flooded)
	}
	w.runFor(5 * time.Second)
	// Either replica may be the first to judge it. The other then has nothing to record.
	ready := w.controls[0].Ready() || w.controls[1].Ready()
	if told := slices.Compact(append(kinds(0), kinds(1)...)); ready || !slices.Equal(told, []api.AlarmKind{api.Danger}) {
		t.Fatalf("ready: %v, and they tell of %v", ready, told)
	}
	w.unaudited.Store(false)
	w.runFor(time.Minute)
	if told := kinds(0); !slices.Contains(told, api.Danger) || !slices.Contains(told, api.Misbehaviour) {
		t.Errorf("once it has caught up it tells of %v", told)
	}
}
