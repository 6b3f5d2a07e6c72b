package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

func aStandbyTakesOverAndHandsBack(t *testing.T) {
	_, r := up(t, t.TempDir(), small, "--set", "deployment.standby=true")
	load := begin(t, "load", "--dir", r.dir, "--for", "1h")
	before := r.awaitComplete()
	onStandby := func() bool {
		status, err := r.client.Status(t.Context())
		return err != nil || len(status.OnStandby) > 0
	}
	if onStandby() {
		t.Fatal("the standby is awake beside its replicas")
	}

	config, err := client.ReadConfig(r.dir)
	if err != nil {
		t.Fatal(err)
	}
	config.Token = regexp.MustCompile(`[A-Z2-7]{26}`).FindString(levee(t, 0, "tokens", "add", "dana", "--role", "viewer", "--dir", r.dir))

	r.fault("wipe control 0")
	r.fault("kill control 1")
	r.requireRows(before)
	eventually(t, "an answer to a new client with a named token", func() bool {
		c, err := client.New(config)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		_, err = c.Query(t.Context(), recent(0))
		return err == nil
	})
	var news api.Alarm
	eventually(t, "an alarm that the shard is on its standby", func() bool {
		list, err := r.client.Alarms(t.Context())
		if err != nil {
			return false
		}
		i := slices.IndexFunc(list.Alarms, func(a api.Alarm) bool { return strings.Contains(a.Reason+a.Detail, "on its standby") })
		if i >= 0 {
			news = list.Alarms[i]
		}
		return i >= 0
	})
	eventually(t, "an acknowledgement", func() bool {
		c := begin(t, "alarms", "ack", news.ID, "--comment", "crew sent", "--dir", r.dir)
		<-c.exited
		return c.ProcessState.Success()
	})

	r.fault("restart control 0")
	r.fault("restart control 1")
	eventuallyWithin(t, 4*time.Minute, "the standby asleep", func() bool { return !onStandby() })
	if log := listed(t, 0, "actions", "--dir", r.dir); !strings.Contains(log, "crew sent") {
		t.Errorf("the standby has taken the acknowledgement with it:\n%s", log)
	}
	r.requireRows(before)
	requirePromisesKept(t, load, r.dir)
}
