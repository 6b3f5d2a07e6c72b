//go:build linux

package carrier

import (
	"encoding/json"
	"fmt"
)

const counterRules = `table ip traffic {
	counter sent {}
	counter received {}
	counter calls {}
	chain output {
		type filter hook output priority filter
		oifname "wan" counter name sent
		oifname "wan" tcp flags syn counter name calls
	}
	chain input {
		type filter hook input priority filter
		iifname "wan" counter name received
	}
}`

// Count is some packets, and their IP bytes.
type Count struct{ Packets, Bytes int64 }

// Traffic is what the kernel has counted on a storage machine's backhaul.
type Traffic struct {
	Sent, Received Count
	// Calls is the attempts at a connection.
	Calls int64
}

// Traffic reads a storage machine's counters.
func (m *Machine) Traffic() (t Traffic, _ error) {
	out, err := m.Command("nft", "--json", "list", "counters").Output()
	if err != nil {
		return t, fmt.Errorf("nft list counters: %w", err)
	}
	var listing struct {
		Nftables []struct {
			Counter struct {
				Name string
				Count
			}
		}
	}
	err = json.Unmarshal(out, &listing)
	counts := map[string]Count{}
	for _, item := range listing.Nftables {
		counts[item.Counter.Name] = item.Counter.Count
	}
	return Traffic{counts["sent"], counts["received"], counts["calls"].Packets}, err
}
