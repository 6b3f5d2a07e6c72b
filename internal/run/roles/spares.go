package roles

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"example.com/levee/internal/daemon"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/radiohost"
)

// announceSpares tells the simulator which spares have been enrolled, until ctx
// ends: soon after a change, and now and then again for a radio that has restarted.
func announceSpares(ctx context.Context, d *daemon.Control, radios radiohost.Client, log *slog.Logger) {
	const lookEvery, repeatEvery = 250 * time.Millisecond, 10 * time.Second
	select {
	case <-d.Woken():
	case <-ctx.Done():
	}
	var told []roster.SensorID
	var toldAt time.Time
	for ; ctx.Err() == nil; <-bell.Next(lookEvery) {
		enrolled := d.EnrolledSpares()
		if slices.Equal(enrolled, told) && time.Since(toldAt) < repeatEvery {
			continue
		}
		if err := radios.Enrolled(ctx, enrolled); err != nil {
			log.Debug("the simulator has not heard of the spares", "error", err)
			continue
		}
		told, toldAt = enrolled, time.Now()
	}
}
