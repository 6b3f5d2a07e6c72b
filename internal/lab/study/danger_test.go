package study

import (
	"reflect"
	"testing"
	"time"
)

func TestAnAlarmBeforeOrBesideAFloodIsNeedless(t *testing.T) {
	var times DangerTimes
	times.add(14, firstAlarms{1: dangerAt + 3*time.Second, 2: dangerAt + time.Second, 5: dangerAt})
	if want := (DangerTimes{Took: []time.Duration{3 * time.Second}, Missed: 2, Needless: 2}); !reflect.DeepEqual(times, want) {
		t.Errorf("got %+v, want %+v", times, want)
	}
}
