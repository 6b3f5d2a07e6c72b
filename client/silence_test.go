package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// dropping has the servers that do not run send nothing at all. From mended on, those are well.
type dropping struct {
	twoShards
	mended time.Time
}

func (d dropping) RoundTrip(r *http.Request) (*http.Response, error) {
	if _, runs := d.twoShards[r.URL.Port()]; runs {
		return d.twoShards.RoundTrip(r)
	} else if time.Now().After(d.mended) {
		return twoShards{r.URL.Port(): 0}.RoundTrip(r)
	}
	<-r.Context().Done()
	return nil, r.Context().Err()
}

// besideSilence runs a test for a minute, in each network whose only servers for the first half are degraded.
func besideSilence(t *testing.T, test func(ctx context.Context, t *testing.T, c *Client) (lastServer int)) {
	for name, servers := range map[string]twoShards{
		"the first": {"1": api.MayLackRecords}, "the second": {"2": api.MayLackRecords}, "severed": {"1": api.Severed},
		"one of each shard": {"2": api.MayLackRecords, "3": api.MayLackRecords}, "and a worse one": {"1": api.MayLackRecords, "4": api.CutOff},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, err := New(Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3", "http://127.0.0.1:4"}, ShardSize: 4, Replicas: 2})
				if err != nil {
					t.Fatal(err)
				}
				network := &http.Client{Transport: dropping{servers, time.Now().Add(30 * time.Second)}}
				c.credentials.get().calls, c.credentials.get().streams = network, network
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if last := test(ctx, t, c); servers[string(rune('0'+last))] != 0 {
					t.Errorf("it has stayed with server %d, though others are well", last)
				}
				time.Sleep(time.Minute) // for the checks and the servers to end
			})
		})
	}
}

func TestAStreamDoesNotLeaveADegradedServerForASilentOne(t *testing.T) {
	besideSilence(t, func(ctx context.Context, t *testing.T, c *Client) (server int) {
		var labelled time.Time
		for e, err := range c.Events(ctx, api.StreamQuery{Query: api.Query{Subregions: []int{0}}}) {
			if e.Answer != nil {
				server = e.Answer.Readings[0].Sensor
			} else if err == nil {
				if gap := time.Since(labelled); !labelled.IsZero() && gap > time.Second {
					t.Errorf("no label for %v", gap)
				}
				labelled = time.Now()
			}
		}
		if time.Since(labelled) > time.Second {
			t.Errorf("the last label came at %v", labelled)
		}
		return server
	})
}

func TestADegradedAnswerDoesNotKeepWaitingForASilentServer(t *testing.T) {
	besideSilence(t, func(ctx context.Context, t *testing.T, c *Client) (server int) {
		for began := time.Now(); ctx.Err() == nil; time.Sleep(time.Second) {
			sent := time.Now()
			a, err := c.Query(t.Context(), api.Query{Subregions: []int{0}})
			if err != nil {
				t.Fatal(err)
			}
			if server = a.Readings[0].Sensor; sent.Sub(began) > 20*time.Second && time.Since(sent) > 0 {
				t.Errorf("after %v a query still took %v", sent.Sub(began), time.Since(sent))
			}
		}
		return server
	})
}

// These are calls between shards, which give up after 1.2 s. The shard's parts would then be unavailable, and lose their rows.
func TestEveryQueryLeavesASilentServerForADegradedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
		if err != nil {
			t.Fatal(err)
		}
		c.credentials.get().calls.Transport = dropping{twoShards{"2": api.MayLackRecords}, time.Now().Add(time.Hour)}
		c.hedges.wasted(100)
		var failed atomic.Int32
		for range 500 {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), 1200*time.Millisecond)
				defer cancel()
				if _, err := c.Query(ctx, api.Query{}); err != nil {
					failed.Add(1)
				}
			}()
			time.Sleep(10 * time.Millisecond)
		}
		if time.Sleep(time.Minute); failed.Load() > 0 {
			t.Errorf("%d queries failed", failed.Load())
		}
	})
}
