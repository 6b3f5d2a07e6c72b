package transport

import "testing"

func TestARekeyEndsTheOldCertificatesLinkAndAdmitsTheNew(t *testing.T) {
	ca := must(NewCA())
	thief, callee := connect(t, ca)
	callee.Require(control0, 1)
	thief.Send(storage0, []byte("stolen"))
	callee.expect(t, "down control 0")

	rekeyed := start(t, ca, control0, func(o *Options) { o.Identity = must(ca.Reissue(control0, 1)) })
	rekeyed.target.Store(callee)
	rekeyed.Start(storage0)
	rekeyed.expect(t, "up storage 0")
	rekeyed.Send(storage0, []byte("honest"))
	callee.expect(t, "up control 0", "control 0: honest (6)")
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
