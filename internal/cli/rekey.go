package cli

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
)

func rekeyCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "rekey storage|control|gateway N...",
		Short: "Lock out a captured node: give it new keys, and have the old ones refused",
		Long: `Rekey needs the directory that has operator.json. It has every node refuse the
process's present keys and certificate, and writes new ones in its folder. What the
control center had already seen under the old keys still counts and verifies.

A process that runs from this directory is restarted. For one on another machine,
copy the folder's keys there and restart it.

Rekeying a control process or a gateway also replaces both built-in tokens.`,
		Example: "  levee rekey storage 43 --comment 'cabinet forced open'\n  levee rekey control 1",
		Args:    cobra.MinimumNArgs(2),
	}
	dirFlag(cmd, &dir)
	note, asJSON := noteFlags(cmd), addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var processes []message.Addr
		for _, arg := range args[1:] {
			index, err := strconv.Atoi(arg)
			if err != nil {
				return usagef("%q is not a process's number", arg)
			}
			processes = append(processes, message.Addr{Role: message.Role(args[0]), Index: index})
		}
		r := rekeying{cmd: cmd, note: note, folders: map[message.Addr]string{}}
		err := reviseAtRoot(cmd, dir, func(root *deploy.Root) error { return r.rekey(root, processes) })
		if len(r.done) == 0 {
			return err
		}
		// A process with new keys carries the revision in by itself, so they are put to use in any case.
		printed, restarted := printActions(cmd, *asJSON, r.done), r.restart(dir, processes[:len(r.done)])
		if err != nil && (!isPending(err) || errors.Is(err, errLacking)) && r.controlRestarted && len(r.done) == len(processes) {
			err = r.confirm(dir)
		}
		return errors.Join(printed, err, restarted)
	}
	return cmd
}

// rekeying is one command's progress.
type rekeying struct {
	cmd     *cobra.Command
	note    *api.Note
	done    []api.Action
	folders map[message.Addr]string
	// controlRestarted is set once a control process has been restarted with its new keys.
	controlRestarted bool
}

// restartPatience is how long a restarted control process has to confirm its rekey.
const restartPatience = 30 * time.Second

// confirm publishes again. A control process that has locked itself out gets no node's confirmation until it has its new keys.
func (r *rekeying) confirm(dir string) error {
	stderr := r.cmd.ErrOrStderr()
	defer r.cmd.SetErr(stderr)
	var warnings bytes.Buffer // of the last try
	r.cmd.SetErr(&warnings)
	_, err := backoff.Retry(r.cmd.Context(), func() (struct{}, error) {
		warnings.Reset()
		return struct{}{}, reviseAtRoot(r.cmd, dir, func(*deploy.Root) error { return nil })
	}, backoff.WithBackOff(backoff.NewConstantBackOff(time.Second)), backoff.WithMaxElapsedTime(restartPatience))
	fmt.Fprint(stderr, warnings.String())
	return err
}

func (r *rekeying) rekey(root *deploy.Root, processes []message.Addr) error {
	for _, who := range processes {
		if err := root.CheckRekey(who); err != nil {
			return usageError(err)
		}
	}
	for _, who := range processes {
		action, err := rootAction(r.note, api.VerbRekey, who.String())
		if err != nil {
			return err
		}
		r.folders[who], err = root.Rekey(action, who)
		if err != nil {
			return err
		}
		r.done = append(r.done, *action)
	}
	return nil
}

func (r *rekeying) restart(dir string, processes []message.Addr) error {
	for _, who := range processes {
		if r.folders[who] == "" {
			fmt.Fprintf(r.cmd.ErrOrStderr(), "%s has been removed, so it gets no new keys. A listed machine that it ran on needs a new share.\n", who)
			continue
		}
		restarted, err := cluster.RestartIfHere(r.cmd.Context(), dir, who)
		switch {
		case err != nil:
			return fmt.Errorf("%s has new keys, and must be restarted to use them: %w", who, err)
		case restarted:
			r.controlRestarted = r.controlRestarted || who.Role == message.Control
			fmt.Fprintf(r.cmd.ErrOrStderr(), "%s now runs with its new keys.\n", who)
		default:
			fmt.Fprintf(r.cmd.ErrOrStderr(), "The new keys of %s are in %s. It uses them once it is started with them.\n", who, r.folders[who])
		}
	}
	return nil
}
