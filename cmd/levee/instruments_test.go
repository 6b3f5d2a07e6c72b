package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
)

const instrumentFiles = "testdata/instruments/"

// rowsOf returns the label, time of day, value and gap of each row, once a process can vouch for them.
func (r running) rowsOf(name string) string {
	r.Helper()
	var c *command
	eventually(r.T, "an answer about "+name, func() bool {
		c = begin(r.T, "instruments", "query", name, "--from", "2024-01-01", "--csv", "--dir", r.dir)
		<-c.exited
		return !slices.Contains([]int{1, 5}, c.ProcessState.ExitCode())
	})
	var rows []string
	for _, line := range strings.Split(strings.TrimSpace(c.output.String()), "\n")[1:] {
		cells := strings.Split(line, ",")
		rows = append(rows, cells[6][len("2024-01-01T"):][:len("00:00")]+"="+cells[7]+cells[8])
	}
	return fmt.Sprint(c.ProcessState.ExitCode(), rows)
}

// awaitLatest waits until the river's newest value is a given one.
func (r running) awaitLatest(value float64) {
	r.Helper()
	eventually(r.T, fmt.Sprint("the river at ", value), func() bool {
		list, err := r.client.Instruments(r.Context(), api.InstrumentQuery{Names: []string{"river"}})
		return err == nil && list.Instruments[0].Latest != nil && list.Instruments[0].Latest.Value == value
	})
}

// declare returns once the network has caught up, and has the instruments.
func (r running) declare() {
	r.awaitComplete()
	levee(r.T, 0, "instruments", "apply", instrumentFiles+"instruments.yaml", "--dir", r.dir)
}

func TestLoggersFilesComeBackWithTheirHolesAfterLostDisksAndARestore(t *testing.T) {
	t.Parallel()
	first, r := up(t, t.TempDir(), small)
	r.declare()
	requireFiles := func() {
		t.Helper()
		for name, want := range map[string]string{
			"00001234": "3 [05:30=7.84 06:00=no-value 06:30=8.02 07:00=8.5 07:30=not-posted 08:00=9.1 08:30=9.4]",
			"probe-1":  "3 [15:00=no-value 15:15=2710.4 15:30=2711 15:45=not-posted 16:00=not-posted 16:15=2713.25]",
			"well-1":   "3 [15:00=68.94757293 15:15=72.3949515765 15:30=75.842330223 15:45=not-posted 16:00=not-posted 16:15=79.2897088695]",
		} {
			if got := r.rowsOf(name); got != want {
				t.Errorf("%s has %s, and should have %s", name, got, want)
			}
		}
	}
	if said := levee(t, 2, "feed", instrumentFiles+"logger.dat", "well-1=Well", "--zone=-05:00", "--once", "--dir", r.dir); !strings.Contains(said, "line 3: the file gives \"Well\" in psi") {
		t.Errorf("a column in another unit: %s", said)
	}
	for range 2 {
		levee(t, 0, "feed", instrumentFiles+"gauge.rdb", "00001234=01_00065", "--once", "--dir", r.dir)
		levee(t, 0, "feed", instrumentFiles+"logger.dat", "probe-1=Probe(1,1)", "--zone=-05:00", "--once", "--dir", r.dir)
		levee(t, 0, "feed", instrumentFiles+"logger.dat", "well-1=Well", "--zone=-05:00", "--unit=psi", "--once", "--dir", r.dir)
	}
	requireFiles()
	again := filepath.Join(t.TempDir(), "again.yaml")
	if err := os.WriteFile(again, []byte(levee(t, 0, "instruments", "--yaml", "--dir", r.dir)), 0o600); err != nil {
		t.Fatal(err)
	}
	if said := levee(t, 0, "instruments", "apply", again, "--prune", "--dir", r.dir); said != "0 instruments added, 0 changed, 0 removed\n" {
		t.Errorf("its own list: %s", said)
	}

	// A feed outlasts the loss of both control disks.
	growing := filepath.Join(t.TempDir(), "river.csv")
	logger, err := os.Create(growing)
	if err != nil {
		t.Fatal(err)
	}
	defer logger.Close()
	log := func(ago time.Duration, value float64) {
		fmt.Fprintf(logger, "%s,%v\n", time.Now().Add(-ago).Format(time.RFC3339), value)
	}
	fmt.Fprintln(logger, "time,level")
	log(2*time.Minute, 4.25)
	feed := begin(t, "feed", growing, "river=level", "--dir", r.dir)
	r.awaitLatest(4.25)
	r.fault("wipe control 0")
	r.fault("wipe control 1")
	log(0, 4.75)
	r.fault("restart control 0")
	r.fault("restart control 1")
	r.awaitLatest(4.75)
	requireFiles()
	eventually(t, "the alarm", func() bool {
		list, err := r.client.Alarms(t.Context())
		return err == nil && slices.ContainsFunc(list.Alarms, func(a api.Alarm) bool {
			return a.Kind == api.InstrumentLimit && a.Closed == nil && strings.Contains(a.Reason, "river read a level of 4.75 m")
		})
	})
	if status := feed.end(syscall.SIGTERM); status != 0 {
		t.Errorf("the feed ended with %d", status)
	}

	saved, restored := filepath.Join(t.TempDir(), "saved"), t.TempDir()
	eventually(t, "a backup", func() bool { // a busy machine may have a subregion unavailable for a moment
		_ = os.RemoveAll(saved)
		c := begin(t, "backup", saved, "--dir", r.dir)
		<-c.exited
		return c.ProcessState.Success()
	})
	first.end(syscall.SIGTERM)
	levee(t, 0, "restore", saved, "--dir", restored)
	_, r = up(t, restored)
	requireFiles()
	r.awaitLatest(4.75)
}

// This is the recipe of docs/instruments.md, with a broker that listens only on a socket in the test's own directory.
func TestReadingsComeByMQTTPastABadMessage(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.declare()
	taken := time.Now().Unix()
	messages := []string{fmt.Sprintf(`[{"n":"river","t":%d,"v":1.5}]`, taken-60), `{"level": 2}`, fmt.Sprintf("[\n  {\"n\": \"river\", \"t\": %d, \"v\": 2.5}\n]", taken)}
	subscription := exec.CommandContext(t.Context(), "echo", messages[0]+"\n"+messages[1]+"\n"+strings.ReplaceAll(messages[2], "\n", ""))
	if _, err := exec.LookPath("mosquitto"); err != nil {
		t.Log("mosquitto is not installed, so echo stands in for it")
	} else {
		broker := startBroker(t)
		subscribe := []string{"--unix", broker, "-t", "levee/#", "-q", "1", "-c", "-i", "levee"}
		// The broker keeps what comes while the subscriber is away.
		eventually(t, "a subscription", func() bool {
			return exec.CommandContext(t.Context(), "mosquitto_sub", append(subscribe, "-E")...).Run() == nil
		})
		for _, message := range messages {
			if said, err := exec.CommandContext(t.Context(), "mosquitto_pub", "--unix", broker, "-t", "levee/river", "-q", "1", "-m", message).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, said)
			}
		}
		subscription = exec.CommandContext(t.Context(), "mosquitto_sub", append(subscribe, "-F", "%j", "-C", fmt.Sprint(len(messages)))...)
	}
	lines, err := subscription.Output()
	if err != nil {
		t.Fatal(err)
	}
	bridge := beginBy(t, func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(program, args...)
		cmd.Stdin = bytes.NewReader(lines)
		return cmd
	}, "instruments", "post", "--lines", "-", "--dir", r.dir)
	<-bridge.exited
	if said := bridge.output.String(); bridge.ProcessState.ExitCode() != 3 || !strings.Contains(said, "message 2 is left out") || !strings.Contains(said, "2 readings confirmed, 1 message left out") {
		t.Errorf("of %s it said: %s", lines, said)
	}
	r.awaitLatest(2.5)
}

// startBroker returns the path of its socket.
func startBroker(t *testing.T) string {
	me, err := user.Current()
	if err != nil {
		t.Fatal(err)
	}
	dir, err := os.MkdirTemp("", "mqtt") // a socket's path must be short
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	socket, config := filepath.Join(dir, "socket"), filepath.Join(dir, "mosquitto.conf")
	if err := os.WriteFile(config, fmt.Appendf(nil, "user %s\nlistener 0 %s\nallow_anonymous true\n", me.Username, socket), 0o600); err != nil {
		t.Fatal(err)
	}
	broker := exec.CommandContext(t.Context(), "mosquitto", "-c", config)
	if err := broker.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = broker.Wait() })
	return socket
}
