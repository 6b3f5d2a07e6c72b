package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"example.com/levee/internal/platform/dial"
)

// socket finds out within 10 s that a connection has died without a word, as when a NAT forgets it. That is before
// giveUpAfter, so a query is sent again on a new one. Its probes also keep an idle connection's place in a NAT.
var socket = &net.Dialer{
	Timeout: giveUpAfter, Control: dial.GiveUpAfter(10 * time.Second),
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 5},
}

// mostCalls bounds the connections to one server, streams apart. Further requests wait for one, and move on as from a quiet server.
// Without it, one that hangs would get a new connection for every request, until the program had no files left.
const mostCalls = 1024

// proxyFor is replaced in tests, since net/http reads the environment once, and sends nothing on loopback to a proxy.
var proxyFor = http.ProxyFromEnvironment

// connections has a pool of them for each server, under the address that it had when the client was made.
// The one under "" is for wherever a request is redirected.
type connections struct {
	seats map[string]seat
	pools map[string]pool
}

// pool is the connections to one server. Requests go through asker, which may unpack their replies.
type pool struct {
	*http.Transport
	asker http.RoundTripper
}

func (c *credentials) newConnections(a *access, most, readBuffer, writeBuffer int) connections {
	all := connections{a.seats, map[string]pool{}}
	for _, first := range append(slices.Collect(maps.Keys(a.seats)), "") {
		checked := c.tls.Clone()
		checked.VerifyConnection = func(s tls.ConnectionState) error { return a.check(first, &s) }
		transport := &http.Transport{
			DialContext: socket.DialContext, TLSClientConfig: checked, TLSHandshakeTimeout: giveUpAfter,
			MaxConnsPerHost: most, MaxIdleConnsPerHost: mostCalls, IdleConnTimeout: 30 * time.Second,
			DisableCompression: true, ReadBufferSize: readBuffer, WriteBufferSize: writeBuffer,
			ExpectContinueTimeout: time.Hour, // a request is given up long before
		}
		if proxy, err := proxyFor(&http.Request{URL: &url.URL{Scheme: "https", Host: a.seats[first].address}}); !c.noProxy && (proxy != nil || err != nil) {
			transport.Proxy = proxyFor
		} else {
			transport.DialTLSContext = dialDirectly(checked, c.ca, most == 0)
		}
		p := pool{transport, transport}
		if !onLoopback(a.seats[first].address) { // this unpacks a flood's answer in under half the time that net/http takes
			p.asker = gzhttp.Transport(transport, gzhttp.TransportEnableZstd(false))
		}
		if c.through != nil {
			p.asker = c.through(p.asker)
		}
		all.pools[first] = p
	}
	return all
}

// onLoopback reports whether an address is this machine's own, where compression would only cost time.
func onLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func dialDirectly(checked *tls.Config, ca string, streams bool) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := gateTo(gateKey{address, streams}).TLS(ctx, unwanted(ctx), socket, checked, address)
		if name := pinnedName(ca, err); name != "" {
			renamed := checked.Clone()
			renamed.ServerName = name
			return dial.TLS(ctx, socket, renamed, address)
		}
		return conn, err
	}
}

// RoundTrip follows a control process that has moved, if TLS can show that it is the one.
func (c connections) RoundTrip(r *http.Request) (*http.Response, error) {
	moved, to := *r, *r.URL
	if moved.URL = &to; to.Scheme == "https" {
		to.Host = cmp.Or(c.seats[to.Host].address, to.Host)
	}
	response, err := cmp.Or(c.pools[r.URL.Host], c.pools[""]).asker.RoundTrip(&moved)
	if err == nil {
		response.Request = r
	}
	return response, err
}

// CloseIdleConnections is for http.Client.
func (c connections) CloseIdleConnections() {
	for _, pool := range c.pools {
		pool.CloseIdleConnections()
	}
}
