package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/logs"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

type upFlags struct {
	options           cluster.Options
	scenario          *scenarioFlags
	duration          time.Duration
	certFile, keyFile string
	trial             string
}

func upCommand() *cobra.Command {
	var f upFlags
	cmd := &cobra.Command{
		Use:   "up [SCENARIO]",
		Short: "Start every process of a network, and stay in the foreground",
		Long: `Up starts the radio, sensor, storage and control processes. Ctrl-C, SIGTERM or
its own death stops them all. A lost terminal or a closed output does not.
Without --stop-on-death it does not restart a process that dies.

SCENARIO is a YAML file or a built-in name; the default is demo. On a directory
that holds a network, up resumes it with the stored data.`,
		Example: `  levee up
  levee up storm --subregions 20 --dir /tmp/storm --record --for 12m
  levee up calm --subregions 16 --past 30d
  levee up --host east-3 --dir /var/lib/levee`,
		Args: cobra.MaximumNArgs(1),
		RunE: f.run,
	}
	dirFlag(cmd, &f.options.Dir)
	f.scenario = addScenarioFlags(cmd).withPast()
	flags := cmd.Flags()
	flags.StringVar(&f.options.Listen, "listen", "", "the `address` of the API and console; off loopback they use TLS (default 127.0.0.1:7070, or a free port)")
	flags.DurationVar(&f.duration, "for", 0, "stop this long after the cluster is ready")
	flags.BoolVar(&f.options.Record, "record", false, "write what really happens to the truth log, for 'levee check'")
	flags.StringVar(&f.options.Host, "host", "", "run this machine's share of a network planned by 'levee init'")
	flags.BoolVar(&f.options.StopOnDeath, "stop-on-death", false, "start a process that dies again; if it cannot start, or dies twice in a minute, stop with status 1 for a service manager")
	flags.StringVar(&f.options.Webhook, "webhook", "", "post alarms to this `URL` from now on, or to none; if it is a secret, set LEVEE_WEBHOOK instead, since any user can list a command line")
	flags.StringVar(&f.certFile, "tls-cert", "", "PEM `file` of the API's certificate, instead of one from the cluster's CA; a renewed one is taken up")
	flags.StringVar(&f.keyFile, "tls-key", "", "PEM `file` of that certificate's key")
	flags.StringVar(&f.trial, cluster.TrialFlag, "", "only say whether this program could take over stores of this `format`; 'levee upgrade' has it asked")
	flags.Lookup(cluster.TrialFlag).Hidden = true
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.MarkFlagsMutuallyExclusive("host", "listen")
	return cmd
}

func (f *upFlags) run(cmd *cobra.Command, args []string) error {
	if f.trial != "" {
		program, err := cluster.Trial(f.options, f.trial)
		if err != nil {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(program)
	}
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	f.options.Succession = cluster.NewSuccession(cancel)
	err := f.supervise(ctx, cmd, args)
	return errors.Join(err, f.options.Succession.Pass(cmd.Context()))
}

func (f *upFlags) supervise(ctx context.Context, cmd *cobra.Command, args []string) (err error) {
	if f.duration < 0 {
		return usagef("--for cannot be negative")
	}
	_, absent := os.Stat(filepath.Join(f.options.Dir, deploy.ManifestFile))
	f.scenario.established = absent == nil || f.options.Host != "" // a service names its scenario at every start
	named := len(args) > 0 || slices.ContainsFunc([]string{"subregions", "seed", "set", "past"}, cmd.Flags().Changed)
	if named && !f.options.Succession.Inherited { // by then the file, or the built-in scenario, may be another
		f.options.Scenario, err = f.scenario.load(args)
		if err != nil {
			return err
		}
	}
	f.options.Webhook = f.options.Succession.Webhook(f.options.Webhook)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// These would end or stop the network if nobody read its output. A hangup also follows a renewal, by custom.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	out := logs.NewQueue(cmd.OutOrStdout())
	defer out.Flush()
	f.options.OutputFails = out.Failing
	f.options.Notify = func(message string) {
		fmt.Fprintf(out, "%s %s\n", time.Now().UTC().Format(time.TimeOnly), plainLines(message))
	}
	watch := certificateWatch{certFile: f.certFile, keyFile: f.keyFile, notify: f.options.Notify}
	if f.certFile != "" {
		if f.options.Certificate, err = watch.first(time.Now(), absent == nil); err != nil {
			f.options.Succession.FallBack(err)
			return err
		}
		f.options.CertificateUnread = f.options.Certificate == nil
	}
	syscall.Umask(0o077) // for Pebble's files, in every process
	fmt.Fprintf(out, "Starting in %s.\n", f.options.Dir)
	c, err := cluster.Start(ctx, f.options)
	if err != nil {
		if ctx.Err() != nil {
			fmt.Fprintln(out, "Stopped before it was ready.")
			return nil
		}
		return err
	}
	f.greet(cmd, out, c)
	if f.duration > 0 {
		defer time.AfterFunc(f.duration, cancel).Stop()
	}
	if c.Resumed() && !f.options.Succession.Inherited { // or else 'levee upgrade' does it
		go keepAddingReserves(ctx, c.Directory().Path, func(format string, args ...any) { f.options.Notify(fmt.Sprintf(format, args...)) })
	}
	var deaths <-chan error
	if f.options.StopOnDeath {
		deaths = c.Deaths()
	}
	if f.certFile != "" {
		go watch.run(ctx, hangups, c.RenewCertificate)
	}
	select {
	case <-ctx.Done():
	case err = <-deaths:
	}
	err = errors.Join(err, c.Stop())
	fmt.Fprintln(out, "Stopped.")
	return err
}

// mayPrintToken reports whether a person reads the output. A service's goes to
// a log that more people can read than may act as the operator.
func (f *upFlags) mayPrintToken(out io.Writer, url string) bool {
	if f.options.Host != "" {
		return false
	}
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			return true
		}
	}
	isService := f.options.StopOnDeath || os.Getenv("JOURNAL_STREAM") != ""
	return !isService && strings.HasPrefix(url, "http://") // only loopback goes without TLS
}

func (f *upFlags) greet(cmd *cobra.Command, out io.Writer, c *cluster.Cluster) {
	info, plan := c.Info(), c.Plan()
	verb, flags := "Running", ""
	resumed := c.Resumed() && f.options.Host == ""
	if resumed {
		verb = "Resumed"
	}
	if cmd.Flags().Changed("dir") {
		flags = "--dir " + shellWord(c.Directory().Path)
	}
	fmt.Fprintf(out, "%s %s: %d sensors in %d subregions, %d processes on this machine.\n",
		verb, plain(c.Scenario().Name), plan.Enrolled(), plan.Subregions(), len(info.Processes))
	if info.Token == "" {
		return // this machine has no control process
	}
	first := min(40, plan.Subregions()/5)
	if url := c.ConsoleURL(); f.mayPrintToken(cmd.OutOrStdout(), url) {
		fmt.Fprintf(out, "\nConsole: %s/#token=%s\n", url, info.Token)
	} else {
		fmt.Fprintf(out, "\nConsole: %s/ (its tokens are in %s)\n", url, filepath.Join(c.Directory().Path, "cluster.json"))
	}
	fmt.Fprintf(out, "Try:     %s\n\n", scenario.QueryToTry(api.Span(first, min(first+15, plan.Subregions()-1)), flags))
	if resumed {
		return // the hints' times count from the first start
	}
	for _, line := range c.Scenario().Advice(flags) {
		fmt.Fprintln(out, plainLines(line))
	}
}

var plainWord = regexp.MustCompile(`^[\w./-]+$`)

// shellWord quotes text if a shell would not take it as one plain word.
func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
