package transport

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"example.com/levee/internal/proto/message"
)

// Identity is a certificate, its key and the CA that signed it, each in PEM.
// Keys are ECDSA P-256, which browsers accept too.
type Identity struct {
	CA          string `json:"ca"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// CA signs the certificates of one cluster.
type CA Identity

// NewCA makes a CA with a fresh key.
func NewCA() (CA, error) {
	id, err := certify(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Levee cluster"},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil)
	id.CA = id.Certificate
	return CA(id), err
}

// Issue makes the first identity of one process.
func (ca CA) Issue(who message.Addr) (Identity, error) { return ca.Reissue(who, 0) }

// Reissue makes the identity of a process that has been rekeyed a given number of times.
func (ca CA) Reissue(who message.Addr, generation int) (Identity, error) {
	return ca.sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: who.String(), SerialNumber: serialOf(generation)}, DNSNames: []string{ServerName(who)},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
}

// IssueServer makes the identity of a web server with these host names or
// addresses. It names no process, so it opens no link.
func (ca CA) IssueServer(hosts ...string) (Identity, error) { return ca.ReissueServer(0, hosts...) }

// ReissueServer is IssueServer for a control process that has been rekeyed a given number of times.
func (ca CA) ReissueServer(generation int, hosts ...string) (Identity, error) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "Levee API", SerialNumber: serialOf(generation)}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return ca.sign(template)
}

func (ca CA) sign(template *x509.Certificate) (Identity, error) {
	signer, err := Identity(ca).KeyPair()
	if err != nil {
		return Identity{}, err
	}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	id, err := certify(template, signer)
	id.CA = ca.Certificate
	return id, err
}

// certify signs a fresh key, by that key itself if signer is nil. Certificates
// are valid at all times, so that a wrong clock cannot cut a node off.
func certify(template *x509.Certificate, signer *tls.Certificate) (Identity, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Identity{}, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return Identity{}, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	return Identity{
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		Key:         string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})),
	}, err
}

// KeyPair returns the certificate with its key.
func (id Identity) KeyPair() (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair([]byte(id.Certificate), []byte(id.Key))
	return &pair, err
}

// CAKey returns the public key of the CA.
func (id Identity) CAKey() (*ecdsa.PublicKey, error) {
	block, _ := pem.Decode([]byte(id.CA))
	if block == nil {
		return nil, errors.New("the CA's certificate is not PEM")
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, err
	}
	key, ok := cert.PublicKey.(*ecdsa.PublicKey)
	if !ok {
		return nil, errors.New("the CA's key is not ECDSA")
	}
	return key, nil
}

// Names returns the process that the certificate is for, if it fits the key.
func (id Identity) Names() (message.Addr, error) {
	pair, err := id.KeyPair()
	if err != nil {
		return message.Addr{}, err
	}
	return named(pair.Leaf)
}

// config returns the settings for both ends of a mutually authenticated connection.
func (id Identity) config() (*tls.Config, error) {
	pair, err := id.KeyPair()
	if err != nil {
		return nil, err
	}
	pool := id.pool()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*pair},
		RootCAs: pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, nil
}

func (id Identity) pool() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM([]byte(id.CA))
	return pool
}

// ServerName is the name in a process's certificate, in a top-level domain that no real host can have.
func ServerName(who message.Addr) string { return fmt.Sprintf("%s-%d.invalid", who.Role, who.Index) }

// named returns whom a verified certificate names.
func named(cert *x509.Certificate) (message.Addr, error) {
	role, number, _ := strings.Cut(cert.Subject.CommonName, " ")
	index, err := strconv.Atoi(number)
	if err != nil {
		return message.Addr{}, fmt.Errorf("the certificate of %q names no process", cert.Subject.CommonName)
	}
	return message.Addr{Role: message.Role(role), Index: index}, nil
}
