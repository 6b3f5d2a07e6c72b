//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"
)

// An account says where an answer's time goes, in Levee and in the roofline behind net/http. It
// divides the server's CPU time by a profile, which is taken in a round of its own.

const (
	profilePath   = "/debug/pprof/profile"
	profileLength = 4 * time.Second
)

type cost struct {
	name      string
	functions *regexp.Regexp
}

// A sample counts for the innermost of its functions that any of these matches, or else for the last.
var costs = []cost{
	{"sockets", regexp.MustCompile(`transport\.\(\*Quiet\)|^net\.\(\*conn\)\.(Read|Write)$`)},
	{"net/http", regexp.MustCompile(`^net/http\.|^crypto/tls\.`)},
	{"datagrams", regexp.MustCompile(`transport\.\(\*(session|gatherer)\)|x/net/ipv4\.`)},
	{"readings", regexp.MustCompile(`control\.\(\*(intake|reader|sharer|replicator)\)|control\.\(\*Node\)\.(step|beginBeat)$|audit\.\(\*inquirer\)|CheckTags|ed25519|pebble`)},
	{"watermark", regexp.MustCompile(`\.WatermarkFor$`)},
	{"parts", regexp.MustCompile(`\.AppendParts$|query\.ConcludeSharing`)},
	{"JSON", regexp.MustCompile(`serve/export\.|excerpt\.\(\*List\)\.Warm`)},
	{"sweep", regexp.MustCompile(`daemon\.|control\.\(\*prober\)|control\.\(\*Node\)\.begin$|platform/bell\.|main\.\(\*sweep\)`)},
	{"gate", regexp.MustCompile(`serve/admit\.|httpapi\.\(\*(writeWatch|lazyTimer|gatheringConn)\)|whileRead`)},
	{"checks", regexp.MustCompile(`serve/httpapi\.|main\.serveRoofline`)},
	{"memory", regexp.MustCompile(`^runtime\.(mallocgc|gcBgMarkWorker|bgsweep|bgscavenge|wbBufFlush)$`)},
	{"scheduler", regexp.MustCompile(`^runtime\.schedule$`)},
}

// profiled is a system that serves profilePath.
type profiled interface {
	system
	address() string
}

func (l *levee) address() string    { return l.info.Control[l.replica] }
func (r *roofline) address() string { return r.url }

// account is of one system in one cell.
type account struct {
	result
	// spent has the time of each of costs for one answer, then that of the other processes on the measured cores, and then their idle time.
	spent []time.Duration
}

type accounts []account

func (b *bench) takeAccount(ctx context.Context, ours *levee, s profiled, t *trial) error {
	if err := b.place(s, t.storage); err != nil {
		return err
	}
	file, err := os.CreateTemp("", "levee-profile-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	var profiling errgroup.Group
	profiling.Go(func() error {
		sleep(ctx, profileLength/4) // the trial's warm-up
		return fetchProfile(ctx, file, s.address(), ours)
	})
	a := account{result: t.measure(ctx, profileLength)}
	if err := errors.Join(profiling.Wait(), a.firstFailure); err != nil {
		return err
	}
	traces, err := exec.CommandContext(ctx, "go", "tool", "pprof", "-traces", "-symbolize=none", file.Name()).Output()
	if err != nil {
		return fmt.Errorf("reading the profile of %s: %w", s.name(), err)
	}
	for _, share := range sharesOf(string(traces)) {
		a.spent = append(a.spent, time.Duration(share*float64(a.busiest)))
	}
	all := time.Duration(float64(b.cores.measured.Count()) * float64(time.Second) / a.perSecond)
	a.spent = append(a.spent, a.cpu-a.busiest, all-a.cpu)
	b.accounts = append(b.accounts, a)
	return nil
}

func fetchProfile(ctx context.Context, to io.Writer, server string, ours *levee) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(server, profilePath, "?seconds=", profileLength.Seconds()), nil)
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+ours.info.Token)
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM([]byte(ours.info.CA))
	resp, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", req.URL, resp.Status)
	}
	return errorOf(io.Copy(to, resp.Body))
}

// sharesOf returns that of each of costs, in what pprof prints for -traces.
func sharesOf(traces string) []float64 {
	shares, all := make([]float64, len(costs)), 0.0
	for _, trace := range regexp.MustCompile(`(?m)^-+\+-+$`).Split(traces, -1) {
		amount, stack, _ := strings.Cut(strings.TrimSpace(trace), " ")
		took, err := time.ParseDuration(amount)
		if err != nil {
			continue // the heading
		}
		shares[costOf(strings.Fields(stack))] += took.Seconds()
		all += took.Seconds()
	}
	for i := range shares {
		shares[i] /= all
	}
	return shares
}

func costOf(stack []string) int {
	for _, function := range stack {
		if i := slices.IndexFunc(costs, func(c cost) bool { return c.functions.MatchString(function) }); i >= 0 {
			return i
		}
	}
	return len(costs) - 1
}

func (all accounts) print(out io.Writer) error {
	if len(all) == 0 {
		return nil
	}
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	fmt.Fprint(w, "µs\tstorage\tclients\tserver\t/s")
	for _, c := range costs {
		fmt.Fprint(w, "\t", c.name)
	}
	fmt.Fprintln(w, "\tothers\tidle")
	for _, a := range all {
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%.0f", a.workload, a.storage, a.clients, a.system, a.perSecond)
		for _, took := range a.spent {
			fmt.Fprintf(w, "\t%.1f", 1000*ms(took))
		}
		fmt.Fprintln(w)
	}
	return w.Flush()
}
