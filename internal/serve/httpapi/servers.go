package httpapi

import (
	"net/http"

	"example.com/levee/api"
)

// servers says where to send which request.
func (s *Server) servers(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	list := api.Servers{ShardSize: s.Plan.ShardSize, Replicas: s.Plan.Replicas, Control: []string{}, Standbys: []string{}, Gateways: []string{}}
	for _, index := range s.Plan.ActiveControls() {
		list.Control = append(list.Control, s.peers.AddressOf(index))
	}
	for _, index := range s.Plan.Standbys() {
		list.Standbys = append(list.Standbys, s.peers.AddressOf(index))
	}
	list.Gateways = append(list.Gateways, s.peers.Gateways()...)
	return c.writeJSON(http.StatusOK, &list)
}
