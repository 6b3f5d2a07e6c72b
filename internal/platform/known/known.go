// Package known marks a test that is expected to fail, because it shows one of the issues in docs/known-issues.md.
package known

import "testing"

// Issue takes what the test found, or "" if the product behaved. The test passes while
// the issue shows, and fails once it has gone, so that the manual's list stays true.
func Issue(t testing.TB, found string) {
	t.Helper()
	if found == "" {
		t.Error("the known issue has gone: make this an ordinary test, and take the issue out of the manual")
	} else {
		t.Log("expected failure: " + found)
	}
}

// IssueIf is Issue for a test that has a condition, and words for what it means.
func IssueIf(t testing.TB, shows bool, found string) {
	t.Helper()
	if !shows {
		found = ""
	}
	Issue(t, found)
}
