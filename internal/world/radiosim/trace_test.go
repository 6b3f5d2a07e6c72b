package radiosim

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
)

const traceHead = "{\"location\": \"test\"}\ndatetime,src,dst,channel,mean_rssi,pdr,tx_count\n"

// Node 2 misses node 0's second round, and never answers.
const traceRows = `2018-01-11T10:00:00.0,0,1,11,-70,1.0,100
2018-01-11T10:00:01.0,0,2,11,-80,0.5,100
2018-01-11T10:00:05.0,1,0,11,-70,0.8,100
2018-01-11T12:00:00.0,0,2,11,-80,0.25,100
2018-01-11T12:00:00.0,0,1,11,-70,0.7,100
2018-01-11T11:00:00.0,0,1,11,-70,0.9,100
`

func TestTraceCountsAbsenceAsLoss(t *testing.T) {
	var packed bytes.Buffer
	z := gzip.NewWriter(&packed)
	_, _ = z.Write([]byte(strings.ReplaceAll(traceHead+traceRows, "\n", "\r\n")))
	_ = z.Close()
	path := filepath.Join(t.TempDir(), "test.k7.gz")
	if err := os.WriteFile(path, packed.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	trace, err := LoadTrace(path)
	if err != nil {
		t.Fatal(err)
	}
	want := [][2]series{
		{{{0, 1}, {time.Hour, 0.9}, {2 * time.Hour, 0.7}}, {{5 * time.Second, 0.8}}},
		{{{time.Second, 0.5}, {time.Hour, 0}, {2 * time.Hour, 0.25}}, nil},
	}
	if !reflect.DeepEqual(trace.pairs, want) {
		t.Errorf("got %v, want %v", trace.pairs, want)
	}
}

func TestTraceReplacesLoss(t *testing.T) {
	trace, err := ParseTrace(strings.NewReader(traceHead + "2018-01-11 10:00:00,a,b,11,,0.7,\n2018-01-11 10:00:00,b,a,11,,0.7,\n"))
	if err != nil {
		t.Fatal(err)
	}
	o := clearSky(t, 2, field.Mobility{}, nil)
	o.Trace, o.Config.Loss = trace, 0.9
	loss, _, _ := sampleLoss(newWorld(t, o), 0, time.Minute)
	about(t, "loss", loss, 0.3, 0.02)
}

func TestBadTraceIsNamed(t *testing.T) {
	for want, text := range map[string]string{
		"line 1 is not the JSON header": traceRows,
		`no column "pdr"`:               "{}\ndatetime,src,dst,channel\n",
		"no measurements":               traceHead,
		`line 9: pdr "87"`:              traceHead + traceRows + "2018-01-11T13:00:00.0,0,1,11,-70,87,100\n",
		`line 3: datetime "noon"`:       traceHead + "noon,0,1,11,-70,1,100\n",
		"line 3: src and dst":           traceHead + "2018-01-11T13:00:00.0,1,1,11,-70,1,100\n",
		"line 3: wrong number":          traceHead + "2018-01-11T13:00:00.0,0,1\n",
	} {
		if _, err := ParseTrace(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func FuzzParseTrace(f *testing.F) {
	f.Add(traceHead+traceRows, uint64(1), int64(time.Hour))
	f.Fuzz(func(t *testing.T, text string, link uint64, since int64) {
		trace, err := ParseTrace(strings.NewReader(text))
		if err != nil {
			return
		}
		if d := trace.delivery(chance.Draw(link), link%2 == 0, time.Duration(since/2)); !(d >= 0 && d <= 1) {
			t.Errorf("delivery %v", d)
		}
	})
}
