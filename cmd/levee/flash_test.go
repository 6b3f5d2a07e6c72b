package main

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestABacklogOutlastsTheProcessOfItsSensors(t *testing.T) {
	t.Parallel()
	underLoad(t, func(r running) {
		r.fault("kill storage 0-3")
		from := time.Now()
		time.Sleep(7 * time.Second)
		r.fault("kill sensors 0")
		r.fault("restart sensors 0")
		r.fault("restart storage 0-3")
		r.awaitReadingsOf(from)
	})
}

func TestABacklogMovesWithItsSensors(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 60), map[string]string{}, map[string]*command{}}
	list := func(field string) string {
		return s.list("hq 0 control,radio", "a 1 storage,control", "b 2 storage", "c 3 storage", field)
	}
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "5s", "--hosts", list("old 4 sensors"))
	s.start("hq", "a", "b", "c", "old")
	s.running = open(t, s.dir)
	s.awaitComplete()
	s.apply(3, list("new 5 sensors"))
	s.start("new")

	levee(t, 0, "fault", "kill", "radio", "0", "--dir", s.shares["hq"])
	from := time.Now()
	time.Sleep(7 * time.Second)
	s.ups["old"].end(syscall.SIGTERM)
	if said := s.apply(1, list("new 5 sensors")); !strings.Contains(said, "the flash of sensors 0") {
		t.Errorf("with their machine off, it says: %s", said)
	}
	s.start("old")
	var afterCopy time.Time
	change := s.change(list("new 5 sensors"), func() {
		afterCopy = time.Now()
		time.Sleep(7 * time.Second)
	})
	if err := change.Apply(t.Context()); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "fault", "restart", "radio", "0", "--dir", s.shares["hq"])
	s.awaitReadingsOf(from)
	s.awaitReadingsOf(afterCopy)
}

func TestAnInterruptedMoveOfSensorsGivesUpTheirOldFlashOnlyByForce(t *testing.T) {
	t.Parallel()
	rest := []string{"hq 0 control,radio", "a 1 storage,control", "b 2 storage", "c 3 storage"}
	s := newSite(t, append(rest, "old 4 sensors"))
	list := s.list(append([]string{"hq 0 control,radio,sensors"}, rest[1:]...)...)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	if err := s.change(list, interrupt).Apply(ctx); err == nil {
		t.Fatal("the move was not interrupted")
	}
	s.ups["old"].end(syscall.SIGTERM)
	if said := s.apply(3, list); !strings.Contains(said, "the flash of sensors 0") {
		t.Errorf("with their old machine off, it says: %s", said)
	}
	s.untilDone("hosts", "apply", list, "--dir", s.dir, "--force")
}

// awaitReadingsOf waits until the first seconds of an outage are complete. They leave flash last, and a sensor waits
// up to 100 s after a pack that is lost, so a sound network can take longer than eventually allows.
func (r running) awaitReadingsOf(from time.Time) {
	r.Helper()
	dark := api.Query{Kind: "pressure", From: api.TimeOf(from), To: api.TimeOf(from.Add(4 * time.Second))}
	var a *api.Answer
	defer func() {
		if r.Failed() {
			r.Logf("the last answer: %+v", a)
		}
	}()
	eventuallyWithin(r.T, 6*time.Minute, "the outage's readings", func() bool {
		var err error
		a, err = r.client.Query(r.Context(), dark)
		return err == nil && a.Label == api.Complete && len(a.Readings) > 0
	})
}
