package daemon

import (
	"context"

	"example.com/levee/internal/platform/bell"
)

// crew is a few goroutines that sleep until there is work. They last, since a new one would have to grow its stack each time.
type crew chan struct{}

// newCrew has each of them call work, when it is woken, until that finds none.
func newCrew(ctx context.Context, size int, work func() (found bool)) crew {
	c := make(crew, size)
	for range size {
		go func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-c:
				}
				for turns := 0; ctx.Err() == nil && work(); turns++ {
					if turns == 1 {
						bell.LongWork()
					}
				}
			}
		}()
	}
	return c
}

// wake makes sure that work is called after this. It never waits.
func (c crew) wake() {
	select {
	case c <- struct{}{}:
	default:
	}
}
