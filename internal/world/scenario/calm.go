package scenario

// Calm reports whether the weather is never worse than the built-in calm, so
// that the guards' tighter bounds apply.
func (s *Scenario) Calm() bool {
	r := &s.Radio
	return !s.Surge.Happens() && r.Loss+r.FloodLoss <= 0.05 && r.ReportLoss+r.FloodReportLoss == 0 && len(r.Squalls) == 0 && r.Trace == ""
}
