package webhook

import (
	"crypto/tls"
	"net/http"
)

// newTransport gives each attempt a connection of its own. Hours may pass between two alarms, and one
// that is kept so long may have died without a word, or lead to where the receiver no longer is.
func newTransport() *http.Transport {
	return &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{}}
}
