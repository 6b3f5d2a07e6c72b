package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"

	"example.com/levee/internal/judge/loadgen"
)

// playViewers plays a load's crowd of viewers in a process of its own, which records beside the load.
// Real viewers have their own machines. So these take only the cores that are left, and never keep the staff's clients from reading.
func playViewers(ctx context.Context, load *loadgen.Options) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	crowd := exec.CommandContext(ctx, "nice", "-n", "19", program,
		"load", "--only", "viewers", "--dir", load.Dir, "--for", load.For.String(), "--seed", fmt.Sprint(load.Seed))
	crowd.Cancel = func() error { return crowd.Process.Signal(os.Interrupt) } // it then keeps its recording
	var said bytes.Buffer
	crowd.Stderr = &said
	if err := crowd.Run(); err != nil && ctx.Err() == nil {
		return fmt.Errorf("playing the viewers: %w: %s", err, bytes.TrimSpace(said.Bytes()))
	}
	return nil
}
