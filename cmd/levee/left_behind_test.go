package main

import (
	"bytes"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAMachineThatLosesItsControlProcessForgetsTheWebhook(t *testing.T) {
	t.Parallel()
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(receiver.Close)
	rest := []string{"hq 0 control,radio,sensors", "b 2 storage", "c 3 storage"}
	s := newSite(t, append([]string{"a 1 storage,control"}, rest...), "--set", "deployment.webhook="+receiver.URL+"/first/a-secret")
	for _, flags := range [][]string{{"--webhook", receiver.URL + "/second/a-secret"}, nil} {
		s.ups["a"].end(syscall.SIGTERM)
		s.startWith(flags, "a")
	}
	s.untilDone("hosts", "apply", s.list("a 1 storage", rest[0], "b 2 storage,control", rest[2]), "--dir", s.dir)
	_ = filepath.WalkDir(s.shares["a"], func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("a-secret")) {
			t.Errorf("%s has the URL", path)
		}
		return nil
	})
}

func TestADeadSensorStaysDeadWhenItsProcessMoves(t *testing.T) {
	t.Parallel()
	s := newSite(t, fourMachines)
	dead := s.awaitComplete().Readings[0].Sensor
	levee(t, 0, "fault", "kill", "sensor", strconv.Itoa(dead), "--dir", s.shares["hq"])
	s.untilDone("hosts", "apply", s.list("hq 0 control,radio", "a 1 storage,control", "b 2 storage,sensors", "c 3 storage"), "--dir", s.dir)
	moved := api.TimeOf(time.Now())
	var since *api.Answer
	eventually(t, "readings from a window that begins after the move", func() bool {
		var err error
		since, err = s.client.Query(t.Context(), recent())
		return err == nil && since.From > moved && since.Label != api.Unavailable && len(since.Readings) > 0
	})
	if slices.ContainsFunc(since.Readings, func(r api.Reading) bool { return r.Sensor == dead }) {
		t.Errorf("sensor %d measures again", dead)
	}
}
