package transport

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"example.com/levee/internal/platform/release"
	"example.com/levee/internal/proto/message"
)

// Releases differ in their messages, so only processes of one release are linked. A caller names its
// release in the handshake, as a protocol, and the callee names its own in the welcome.
const (
	releaseProtocol = "release-"
	// unnamedRelease stands for those that do neither.
	unnamedRelease = "0.4.0 or earlier"
	maxReleaseName = 32
	// otherReleaseRedial is the pause after such a refusal. The link may be paid for by the byte.
	otherReleaseRedial = 2 * handshakeTimeout
	// upgradeSpread is how long a process that is Upgrading does without that pause.
	upgradeSpread = 10 * time.Second
)

// plainRelease keeps a captured node's text out of terminals.
var plainRelease = regexp.MustCompile(`^[\w.-]*$`)

// otherReleaseError has the release of a peer that has proved who it is.
type otherReleaseError struct {
	peer         message.Addr
	theirs, ours string
}

func (e otherReleaseError) Error() string {
	return fmt.Sprintf("%s runs release %s, and is refused by release %s: upgrade the older one's machine", e.peer, e.theirs, e.ours)
}

func (l *Links) release() string { return cmp.Or(l.options.release, release.Name) }

// notingRelease has a server's handshake set the release that the caller names.
func notingRelease(config *tls.Config, theirs *string) *tls.Config {
	next := config.GetConfigForClient
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		for _, protocol := range hello.SupportedProtos {
			if name, found := strings.CutPrefix(protocol, releaseProtocol); found {
				*theirs = name
			}
		}
		if next == nil {
			return nil, nil
		}
		return next(hello)
	}
	return config
}

// checkRelease notes what a peer has named, and refuses any release but this one.
func (l *Links) checkRelease(peer message.Addr, theirs string) error {
	if theirs == l.release() {
		l.otherReleases.Delete(peer)
		return nil
	}
	if len(theirs) > maxReleaseName || !plainRelease.MatchString(theirs) {
		theirs = "unknown"
	}
	refusal := otherReleaseError{peer, cmp.Or(theirs, unnamedRelease), l.release()}
	if _, again := l.otherReleases.Swap(peer, refusal); !again {
		l.options.Log.Warn("another release", "error", refusal)
	}
	return refusal
}

// turnAway returns once a caller of another release has hung up, or the handshake's time is over. One that names no
// release would take any reply for a welcome, and dial again at once after a close. So it is left waiting.
func (c *Conn) turnAway(theirs string) {
	if theirs != "" {
		c.welcome()
	}
	_, _ = io.CopyN(io.Discard, c.wire, smallFrame)
}

// OtherRelease says why a peer was refused when it was last met, if that was for its release. Otherwise it returns "".
func (l *Links) OtherRelease(peer message.Addr) string {
	if refusal, found := l.otherReleases.Load(peer); found {
		return refusal.(error).Error()
	}
	return ""
}
