package cli

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
)

// After a signal a command has defaultGrace to return, and then the program
// ends without it. So one that is deep in a file or a computation obeys too.
const defaultGrace = time.Second

// graces are for the commands that have processes to stop, files to finish or results to print.
var graces = map[string]time.Duration{
	"init": 10 * time.Second, "backup": 10 * time.Second, "restore": 10 * time.Second, "up": 15 * time.Second, "load": 15 * time.Second, "bench": 2 * time.Minute,
	"upgrade": 3 * time.Minute, "sim": time.Minute, "grow": time.Minute, "salvage": 10 * time.Second,
}

func graceOf(cmd *cobra.Command) time.Duration {
	for cmd.HasParent() && cmd.Parent().HasParent() {
		cmd = cmd.Parent()
	}
	return max(graces[cmd.Name()], defaultGrace)
}

// execute runs the command line until it ends, or its grace after ctx does.
// It reports whether the body of a command was reached.
func execute(ctx context.Context, root *cobra.Command) (cmd *cobra.Command, started bool, err error) {
	type outcome struct {
		cmd *cobra.Command
		err error
	}
	var running atomic.Pointer[cobra.Command]
	onRun(root, running.Store)
	ended := make(chan outcome, 1)
	go func() {
		cmd, err := root.ExecuteContextC(ctx)
		ended <- outcome{cmd, err}
	}()
	var o outcome
	select {
	case o = <-ended:
	case <-ctx.Done():
		o = outcome{cmp.Or(running.Load(), root), ctx.Err()}
		select {
		case o = <-ended:
		case <-time.After(graceOf(o.cmd)):
		}
	}
	return o.cmd, running.Load() != nil, o.err
}

// onRun calls started before the body of cmd or of any command under it.
func onRun(cmd *cobra.Command, started func(*cobra.Command)) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			started(cmd)
			return run(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		onRun(sub, started)
	}
}
