package transport

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
)

// peerTokenPrefix begins no other kind of token.
const peerTokenPrefix = "process."

// PeerToken is a bearer token by which one process shows its identity to another's API.
type PeerToken struct {
	Who        message.Addr
	Generation int
	// Epoch lets a receiver refuse all tokens from before some event, since whoever was shown one can show it again.
	Epoch int
}

type signedPeerToken struct {
	Certificate, Signature []byte
	Epoch                  int
}

func peerTokenMessage(epoch int) []byte { return fmt.Append(nil, "levee pass ", epoch) }

// Token returns a peer token that stands for the identity.
func (id Identity) Token(epoch int) (string, error) {
	pair, err := id.KeyPair()
	if err != nil {
		return "", err
	}
	digest := sha256.Sum256(peerTokenMessage(epoch))
	signature, err := pair.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return peerTokenPrefix + base64.RawURLEncoding.EncodeToString(codec.Encode(signedPeerToken{pair.Leaf.Raw, signature, epoch})), err
}

// IsPeerToken reports whether a token has the form of one. It checks nothing.
func IsPeerToken(token string) bool { return strings.HasPrefix(token, peerTokenPrefix) }

// OpenPeerToken checks that a token is that of a process with the same CA.
func (id Identity) OpenPeerToken(token string) (p PeerToken, err error) {
	text, isPeerToken := strings.CutPrefix(token, peerTokenPrefix)
	if !isPeerToken {
		return p, errors.New("the token is no pass")
	}
	var signed signedPeerToken
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err = errors.Join(err, codec.Decode(encoded, &signed)); err != nil {
		return p, err
	}
	cert, err := x509.ParseCertificate(signed.Certificate)
	if err != nil {
		return p, err
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: id.pool()}); err != nil {
		return p, err
	}
	if err := cert.CheckSignature(x509.ECDSAWithSHA256, peerTokenMessage(signed.Epoch), signed.Signature); err != nil {
		return p, err
	}
	who, err := named(cert)
	return PeerToken{who, generationOf(cert), signed.Epoch}, err
}
