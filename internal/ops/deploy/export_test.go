package deploy

import "example.com/levee/internal/world/scenario"

// These are set in cluster_test.go.
var (
	CreateFrom func(path string, sc *scenario.Scenario, o Options) (*Directory, error)
	ReadField  FieldReader
)
