package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestAnActionIsShownOnlyOnceItIsOnDisk(t *testing.T) {
	b := newBench(t)
	b.run(5 * time.Second)
	if err := b.control(0).ActOnSensor(b.now, 0, api.Action{At: b.now.Stamp(), What: "retire", Subject: "sensor 0"}, nil, func() {}); err != nil {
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

func TestAnEnrolmentDoesNotWaitForTheDisk(t *testing.T) {
	b := newBench(t, func(c *roster.Config) { c.Spares = 1 })
	b.run(5 * time.Second)
	spare := roster.SensorID(b.plan.Enrolled())
	if err := b.control(0).ActOnSensor(b.now, spare, api.Action{At: b.now.Stamp(), What: "enroll"}, nil, func() {}); err != nil {
		t.Fatal(err)
	}
	if len(b.control(0).EnrolledSpares()) != 1 {
		t.Error("the spare owes nothing until the sync")
	}
}
