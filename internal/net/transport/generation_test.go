package transport

import (
	"testing"

	"example.com/levee/internal/proto/message"
)

func TestARekeyEndsTheOldCertificatesLinkAndAdmitsTheNew(t *testing.T) {
	for _, who := range []message.Addr{control1, storage0} {
		ca := must(NewCA())
		thief, callee := connectAs(t, ca, who)
		callee.Require(who, 1)
		thief.send("stolen")
		callee.expect(t, "down "+who.String())

		join(t, ca, who, callee, callee.address(), func(o *Options) { o.Identity = must(ca.Reissue(who, 1)) }).send("honest")
		callee.expect(t, who.String()+": honest (6)")
	}
}

func TestAPassNamesItsProcessOnlyUnderTheSameCA(t *testing.T) {
	ca := must(NewCA())
	token, reader := must(must(ca.Reissue(control0, 2)).Token(5)), must(ca.Issue(storage0))
	if pass, err := reader.OpenPeerToken(token); err != nil || pass != (PeerToken{control0, 2, 5}) {
		t.Errorf("got %+v: %v", pass, err)
	}
	for _, bad := range []string{must(must(must(NewCA()).Issue(control0)).Token(5)), must(must(ca.IssueServer("hq")).Token(5)), token[:len(token)-4], ""} {
		if pass, err := reader.OpenPeerToken(bad); err == nil {
			t.Errorf("%.20q passes as %+v", bad, pass)
		}
	}
}
