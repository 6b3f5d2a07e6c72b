package transport

import (
	"testing"

	"example.com/levee/internal/platform/known"
)

// A survivor that 0.4.0 let into a restored network has that network's era, and may have a later certificate than the
// restored node, from a move that was lost. No revision demands that generation, so a restart forgets it.
func TestKnownIssueASurvivorsLaterCertificateLocksOutTheRestoredNode(t *testing.T) {
	ca := must(NewCA())
	restored, callee := connectAs(t, ca, storage0)
	restored.Close()
	callee.expect(t, "down "+storage0.String())
	join(t, ca, storage0, callee, callee.address(), func(o *Options) { o.Identity = must(ca.Reissue(storage0, 1)) }).send("survivor")
	callee.expect(t, storage0.String()+": survivor (8)")
	known.IssueIf(t, !callee.generations.admit(storage0, 0), "the restored node's certificate is refused from then on")
}
