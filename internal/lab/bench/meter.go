package bench

import (
	"context"
	"os"
	"sync"
	"time"

	"example.com/levee/client"
	"example.com/levee/internal/lab/usage"
)

const tickEvery, sampleEvery = 2 * time.Second, time.Minute

// measure finds where the time of the cluster in dir goes, and of this process as its load, from a time until ctx ends.
func (r *Report) measure(ctx context.Context, dir string, config client.Config, from time.Time) (err error) {
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(time.Until(from)):
	}
	var beside sync.WaitGroup
	beside.Go(func() { r.Floor, err = usage.ControlFloor(ctx, config) })
	meter, lasting := usage.NewMeter(dir, os.Getpid()), context.WithoutCancel(ctx)
	samples := []usage.Sample{meter.Sample(lasting)}
	for n := 1; ctx.Err() == nil; n++ {
		select {
		case <-ctx.Done():
		case <-time.After(tickEvery):
		}
		if ctx.Err() != nil || n%int(sampleEvery/tickEvery) == 0 {
			samples = append(samples, meter.Sample(lasting))
		} else {
			meter.Tick()
		}
	}
	rates := usage.Over(samples)
	r.Usage, r.Machine, r.BusiestControl = rates.Roles, rates.Machine, rates.BusiestControl
	beside.Wait()
	return err
}
