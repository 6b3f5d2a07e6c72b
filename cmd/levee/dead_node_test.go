package main

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestListsAfterAControlDiskAndAStorageMachineAreLost(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 60), map[string]string{}, map[string]*command{}}
	left := []string{"hq 0 control,radio,sensors", "a 1 storage,control", "b 2 storage", "c 3 storage"}
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "5s", "--hosts", s.list(append(left, "d 4 storage")...))
	s.start("hq", "a", "b", "c", "d")
	s.running = open(t, s.dir)
	s.awaitComplete()
	levee(t, 0, "note", "before the storm", "--dir", s.dir, "--by", "dana")
	s.ups["d"].end(syscall.SIGTERM)
	levee(t, 0, "fault", "wipe", "control", "0", "--dir", s.shares["hq"])
	time.Sleep(7 * time.Second) // a twin vouches for a shorter absence
	levee(t, 0, "fault", "restart", "control", "0", "--dir", s.shares["hq"])

	eventually(t, "a whole log of the latest actions", func() bool {
		log, err := s.client.FindActions(t.Context(), api.ActionQuery{Window: api.Window{Last: time.Second}})
		return err == nil && len(log.Unreachable) == 0
	})
	for _, list := range []string{"alarms", "actions"} {
		if out := levee(t, 1, list, "--dir", s.dir); !strings.Contains(out, "levee hosts apply") {
			t.Errorf("levee %s does not say what to do: %s", list, out)
		}
	}
	s.apply(0, s.list(left...))
	eventually(t, "a whole list of alarms", func() bool {
		list, err := s.client.Alarms(t.Context())
		return err == nil && len(list.Unreachable) == 0
	})
	if out := levee(t, 0, "actions", "--dir", s.dir); !strings.Contains(out, "before the storm") {
		t.Errorf("the note is lost: %s", out)
	}
}
