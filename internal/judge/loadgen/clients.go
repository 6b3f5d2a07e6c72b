package loadgen

import (
	"errors"
	"slices"

	"example.com/levee/client"
	"example.com/levee/internal/world/scenario"
)

// clientsEach is how many clients of each Asker the server sees.
const clientsEach = 16

// clients holds each Asker's. They share no connection, and no knowledge of which servers are well.
type clients map[Asker][]*client.Client

func newClients(o Options) (clients, error) {
	o.Config.Spread = true
	configs := map[Asker]client.Config{Staff: o.Config, Center: o.Config}
	if slices.ContainsFunc(o.Mix.Crowds, func(c scenario.Crowd) bool { return c.Viewers }) {
		if o.ViewerToken == "" {
			return nil, errors.New("a crowd of viewers needs the viewer_token of the directory's cluster.json")
		}
		viewers := o.Config
		viewers.Token = o.ViewerToken
		configs[Viewers] = viewers
	}
	all := clients{}
	for asker, config := range configs {
		for range clientsEach {
			c, err := client.New(config)
			if err != nil {
				all.close()
				return nil, err
			}
			all[asker] = append(all[asker], c)
		}
	}
	return all, nil
}

// of returns the client that sends an Asker's n-th request.
func (c clients) of(asker Asker, n int) *client.Client { return c[asker][n%clientsEach] }

func (c clients) close() {
	for _, pool := range c {
		for _, one := range pool {
			one.Close()
		}
	}
}
