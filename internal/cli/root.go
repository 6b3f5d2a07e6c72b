package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/levee/internal/platform/logs"
	"example.com/levee/internal/platform/release"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "levee",
		Short: "Range queries over a levee's sensors, with every missing reading accounted for",
		Example: `  levee up --subregions 20
  levee query 'pressure > 80' --subregions 4-15 --last 10m`,
		Version:       release.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	for _, command := range []func() *cobra.Command{
		// One line a command.
		upCommand,
		initCommand,
		backupCommand,
		restoreCommand,
		recoveryKeyCommand,
		salvageCommand,
		importCommand,
		faultCommand,
		runCommand,
		queryCommand,
		latestCommand,
		seriesCommand,
		peaksCommand,
		statusCommand,
		alarmsCommand,
		rulesCommand,
		sensorsCommand,
		instrumentsCommand,
		feedCommand,
		maintenanceCommand,
		actionsCommand,
		tokensCommand,
		rekeyCommand,
		masterKeyCommand,
		replaceRootCommand,
		hostsCommand,
		upgradeCommand,
		growCommand,
		settingsCommand,
		districtsCommand,
		revisionsCommand,
		noteCommand,
		reportCommand,
		exportCommand,
		verifyCommand,
		loadCommand,
		checkCommand,
		radioCommand,
		benchCommand,
		scenarioCommand,
		simCommand,
		studyCommand,
		campaignCommand,
	} {
		root.AddCommand(command())
	}
	addCompletion(root)
	acceptDays(root)
	return root
}

// rootFor leaves the other commands out of a cluster's processes, which would each keep 200 kB of them.
func rootFor(args []string) *cobra.Command {
	if len(args) == 0 || args[0] != "run" {
		return rootCommand()
	}
	root := &cobra.Command{Use: "levee", SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(runCommand())
	return root
}

// Exit statuses that all commands share.
const (
	statusError = 1
	statusUsage = 2
)

// exitError ends the program with a status. A nil err prints nothing.
type exitError struct {
	status int
	err    error
}

func (e exitError) Error() string {
	if e.err == nil {
		return fmt.Sprint("exit status ", e.status)
	}
	return e.err.Error()
}

func (e exitError) Unwrap() error { return e.err }

// usageError marks a mistake on the command line.
func usageError(err error) error { return exitError{statusUsage, err} }

// usagef is usageError with a formatted message.
func usagef(format string, args ...any) error { return usageError(fmt.Errorf(format, args...)) }

// Main runs a command line and returns its exit status. SIGINT and SIGTERM
// cancel the command's context, and it has a moment to return; a second signal
// ends the process.
func Main(args []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root := rootFor(args)
	root.SetArgs(args)
	out := &checkedOutput{to: stdout}
	root.SetOut(out)
	root.SetErr(stderr)
	cmd, started, err := execute(ctx, root)
	// A label's status speaks of an answer that was printed. A network outlives the reader of its log.
	if exit, isStatus := errors.AsType[exitError](err); cmd.Name() != "up" && (err == nil || isStatus && exit.err == nil) {
		err = cmp.Or(out.failure(), err)
	}
	if err == nil {
		return 0
	}
	if cmd.Name() == "up" { // a service manager starts it again only once it has ended
		queue := logs.NewQueue(stderr)
		defer queue.Flush()
		stderr = queue
	}
	exit := exitError{statusError, err}
	if !errors.As(err, &exit) && !started {
		exit.status = statusUsage // cobra refused the command, its flags or its arguments
	}
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	}
	if exit.err != nil {
		fmt.Fprintln(stderr, "levee:", plainLines(err.Error()))
	}
	if !started && cmd.Runnable() {
		fmt.Fprintln(stderr, "Usage:", cmd.UseLine())
	}
	if exit.status == statusUsage {
		fmt.Fprintf(stderr, "See '%s --help'.\n", cmd.CommandPath())
	}
	return exit.status
}
