package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAnActionIsShownOnlyOnceItIsOnDisk(t *testing.T) {
	b := newBench(t)
	b.run(5 * time.Second)
	if err := b.control(0).ActOnSensor(b.now, 0, api.Action{At: b.now.Stamp(), What: "retire", Subject: "sensor 0"}, func() {}); err != nil {
		t.Fatal(err)
	}
	if shown := b.control(0).Actions(); len(shown) != 0 {
		t.Errorf("a power cut could still take back %+v", shown)
	}
	b.drain()
	if shown := b.control(0).Actions(); len(shown) != 1 {
		t.Errorf("after the sync it shows %+v", shown)
	}
}
