package paths

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/steady"
)

func TestADeadlineIsPutOffOnlyForDelayInThisProcess(t *testing.T) {
	const length, moment, start = 400 * time.Millisecond, 50 * time.Millisecond, steady.Start
	d := Deadline{Length: length}
	if !d.Review(start) {
		t.Error("the first review is put off")
	}
	end := start.Add(length)
	if d.Watch(start); d.Review(end-1) || !d.Review(end.Add(moment)) || !d.Passed(end, start) {
		t.Error("a timely review comes too soon, or is put off")
	}
	late := end.Add(time.Second)
	if d.Watch(start); d.Review(late) || d.next != late.Add(moment) || !d.Review(late.Add(time.Second)) {
		t.Error("a late review is not put off just once")
	}
	d.Grace = func() time.Duration { return time.Second }
	if d.Watch(start); !d.Review(end) || d.Passed(end, start) || d.next != end.Add(moment) || !d.Passed(late, start) {
		t.Errorf("with a second's grace: %+v", d)
	}
}
