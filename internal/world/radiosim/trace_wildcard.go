package radiosim

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// maxMeasurements bounds a trace once its empty cells are written out.
const maxMeasurements = 8 << 20

// testbed is what a k7 header says of the network. Its nodes count from 0.
type testbed struct {
	Nodes    int           `json:"node_count"`
	Channels []json.Number `json:"channels"`
}

// expand writes out each row with an empty src, dst or channel as one row for
// each that it stands for. Those come first, so that a row which names its link
// replaces a general one of the same time.
func (t *testbed) expand(rows []measurement) ([]measurement, error) {
	if !slices.ContainsFunc(rows, measurement.wild) {
		return rows, nil
	}
	nodes, channels := t.names(rows)
	or := func(name string, all []string) []string {
		if name == "" {
			return all
		}
		return []string{name}
	}
	var all []measurement
	for _, r := range rows {
		if !r.wild() {
			continue
		}
		sources, destinations, on := or(r.src, nodes), or(r.dst, nodes), or(r.channel, channels)
		switch {
		case len(nodes) < 2:
			return nil, errors.New("an empty src or dst means all nodes, but the header has no node_count")
		case float64(len(sources))*float64(len(destinations))*float64(len(on)) > float64(maxMeasurements-len(all)):
			return nil, fmt.Errorf("the rows with an empty src, dst or channel stand for over %d measurements", maxMeasurements)
		}
		for _, src := range sources {
			for _, dst := range destinations {
				for _, channel := range on {
					if src != dst {
						all = append(all, measurement{r.at, src, dst, channel, r.delivery, r.src == "" || r.dst == ""})
					}
				}
			}
		}
	}
	return append(all, slices.DeleteFunc(rows, measurement.wild)...), nil
}

func (m measurement) wild() bool { return m.src == "" || m.dst == "" || m.channel == "" }

// names returns the nodes and channels that the rows or the header name. If
// none names a channel, there is one with no name.
func (t *testbed) names(rows []measurement) (nodes, channels []string) {
	nodeSet, channelSet := map[string]bool{}, map[string]bool{}
	for _, r := range rows {
		nodeSet[r.src], nodeSet[r.dst], channelSet[r.channel] = true, true, true
	}
	delete(nodeSet, "")
	for n := 0; len(nodeSet) < min(t.Nodes, 1<<16); n++ {
		nodeSet[strconv.Itoa(n)] = true
	}
	for _, c := range t.Channels {
		channelSet[c.String()] = true
	}
	if len(channelSet) > 1 {
		delete(channelSet, "")
	}
	return slices.Sorted(maps.Keys(nodeSet)), slices.Sorted(maps.Keys(channelSet))
}
