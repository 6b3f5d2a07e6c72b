package bench

import (
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// acknowledge plays an operator who acknowledges each alarm, so that the
// checker has acknowledgements to find again after a crash. What fails is
// tried again in the next round.
func acknowledge(ctx context.Context, config client.Config) error {
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(5 * time.Second):
		}
		list, err := c.Alarms(ctx)
		if err != nil {
			continue
		}
		for _, alarm := range list.Alarms {
			if alarm.Acknowledged == nil {
				_, _ = c.ActOnAlarm(ctx, alarm.ID, api.VerbAck, api.Note{By: "levee bench", Comment: "seen"})
			}
		}
	}
}
