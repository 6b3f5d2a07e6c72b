package deploy_test

import (
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/run/cluster"
)

// Package cluster imports this one, so only an external test can hand the others its two functions.
func init() { deploy.CreateFrom, deploy.ReadField = cluster.Create, cluster.ReadField }
