package httpapi

import "context"

type delegation struct{}

func (s *Server) askHubOrShards(ctx context.Context, way lane, queries []batched) []outcome {
	return s.askShards(ctx, way, queries)
}
