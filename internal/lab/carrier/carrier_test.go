//go:build linux

package carrier

import (
	"cmp"
	"fmt"
	"testing"
	"time"
)

func TestOnlySmallPacketsFromNodesToTheSiteGetThrough(t *testing.T) {
	if err := Check(); err != nil {
		t.Skip(err)
	}
	n, err := Build(2)
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	const headers = 28
	send := func(from *Machine, to string, size int) error {
		return from.run("", "bash", "-c", fmt.Sprintf("head -c %d /dev/zero >/dev/udp/%s/9", size-headers, to))
	}
	err = cmp.Or(n.Site.nft(counterRules), n.Site.ip("route add 10.1.0.0/16 via 10.0.0.2"),
		send(n.Site, "10.1.1.2", 100), send(n.Nodes[0], "10.1.1.2", 100), send(n.Nodes[0], siteAddress, 1281), send(n.Nodes[0], siteAddress, 1280))
	var site, node Traffic
	for tries := 0; err == nil && site.Received.Packets == 0 && tries < 1000; tries++ {
		time.Sleep(10 * time.Millisecond)
		site, err = n.Site.Traffic()
	}
	if err == nil {
		node, err = n.Nodes[1].Traffic()
	}
	if err != nil || site.Received != (Count{1, 1280}) || node.Received != (Count{}) {
		t.Errorf("the site received %+v, and a node %+v: %v", site.Received, node.Received, err)
	}
}
