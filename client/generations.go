package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"strconv"
)

// refuseOldCertificates has a transport refuse a control process's certificates from before its last rekey.
// One that the network's own CA did not make has no generation, and is its owner's to revoke.
func refuseOldCertificates(config Config, base *tls.Config) func(ctx context.Context, network, address string) (net.Conn, error) {
	oldest := map[string]int{}
	for i, server := range config.Servers[:min(len(config.Servers), len(config.Generations))] {
		if u, err := url.Parse(server); err == nil {
			oldest[u.Host] = config.Generations[i]
		}
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		checked := base.Clone()
		checked.VerifyConnection = func(s tls.ConnectionState) error {
			subject := s.PeerCertificates[0].Subject
			if generation, _ := strconv.Atoi(subject.SerialNumber); subject.CommonName == "Levee API" && generation < oldest[address] {
				return fmt.Errorf("%s shows a certificate from before its rekey", address)
			}
			return nil
		}
		return (&tls.Dialer{Config: checked}).DialContext(ctx, network, address)
	}
}
