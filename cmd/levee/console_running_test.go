package main

import (
	"crypto/tls"
	"crypto/x509"
	"flag"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/levee/internal/ops/deploy"
)

var consoleNetwork = flag.String("console-network", "", "the directory of a running network with districts, for TestConsoleOpensOnTheMap to walk in place of its own")

// walkRunningNetwork takes a network as it finds it: some servers may be dead, and there may be no danger yet.
func walkRunningNetwork(t *testing.T, browser string, info *deploy.Info) {
	alive, certificates := answering(info)
	if len(alive) == 0 {
		t.Fatal("no control process or gateway answers")
	}
	t.Logf("%d subregions; %d servers answer; the page is from %s", info.Subregions, len(alive), alive[0])
	begin := func(t *testing.T) *walk {
		// The short list of a nation has 20 alarms, and a pin of another kind may come before a danger's.
		anywhere := sought{card: []string{"Danger ("}, district: ".tile.danger", trust: "subregions are complete", verdict: "The window is", tabs: 24}
		return beginWalk(openPage(t, browser, trusting(certificates...)), alive[0]+"/#token="+info.Token, anywhere)
	}
	calm := false
	t.Run("watching", func(t *testing.T) {
		w := begin(t)
		w.watch("the nation")
		if calm = w.text(".tile.danger") == "" && strings.Contains(w.text("#trust"), w.trust); calm {
			w.district = ".tile"
		}
		w.openDistrict()
		w.watch("the district")
		w.visit("?")
		w.eval("scrollTo(0, 0)")
		w.see("#trust", w.trust)
		w.takeAPhone()
	})
	if calm {
		t.Log("no danger is open, so no walk to its readings was tried")
		return
	}
	walkEachWay(t, begin)
}

// watch leaves the page alone for a while, and logs what it then says.
func (w *walk) watch(what string) {
	w.Helper()
	logWork(w.page, what)
	w.step(what + " left open")
	w.logText("#link, #signals-card, #troubles")
}

// answering returns the servers that take a connection, gateways first, and the certificates that the network's authority has signed for them.
func answering(info *deploy.Info) (alive []string, certificates []*x509.Certificate) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(info.CA))
	all := slices.Concat(info.Gateways, info.Control, info.Standbys)
	conns, dialer := make([]net.Conn, len(all)), &net.Dialer{Timeout: 5 * time.Second}
	var dialling sync.WaitGroup
	for i, address := range all {
		dialling.Go(func() {
			if scheme, host, _ := strings.Cut(address, "://"); scheme == "http" {
				conns[i], _ = dialer.Dial("tcp", host)
			} else if conn, err := tls.DialWithDialer(dialer, "tcp", host, &tls.Config{RootCAs: roots}); err == nil {
				conns[i] = conn
			}
		})
	}
	dialling.Wait()
	for i, conn := range conns {
		if conn == nil {
			continue
		}
		alive = append(alive, all[i])
		if secure, ok := conn.(*tls.Conn); ok {
			certificates = append(certificates, secure.ConnectionState().PeerCertificates[0])
		}
		_ = conn.Close()
	}
	return alive, certificates
}
