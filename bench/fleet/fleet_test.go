package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/lab/usage"
)

func TestAnEchoBoundsTheClocksOffset(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	go answerEchoes(socket)
	p := peer{address: socket.LocalAddr().String()}
	if err := p.echo(t.Context()); err != nil || p.quickest <= 0 || p.offset.Abs() > p.quickest {
		t.Errorf("one machine's clocks differ by %v in an echo of %v: %v", p.offset, p.quickest, err)
	}
}

func TestTheTableHasTheMedianAndTheHighestMachine(t *testing.T) {
	var paths []string
	for machine, cores := range []float64{1, 3, 2} {
		var text []byte
		for second := range 4 {
			used := cores * float64(min(second, 2))
			line, _ := json.Marshal(usage.Sample{At: time.Unix(int64(second), 0), Machine: usage.Machine{Cores: 4}, Roles: map[string]usage.Role{"storage": {Computing: used}}})
			text = append(append(text, line...), '\n')
		}
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(machine)))
		if err := os.WriteFile(paths[machine], append(text, `{"at":`...), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var out strings.Builder
	if err := table(&out, time.Unix(0, 0), time.Unix(2, 0), paths); err != nil || !strings.Contains(strings.Join(strings.Fields(out.String()), " "), "3 storage 4.00; 4.00 2.00; 3.00") {
		t.Errorf("%v:\n%s", err, &out)
	}
	if err := table(&out, time.Unix(3, 0), time.Unix(9, 0), paths); err == nil || !strings.Contains(err.Error(), "it takes two") {
		t.Errorf("one sample gave %v", err)
	}
}
