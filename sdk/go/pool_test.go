package keelhaul

import "testing"

func TestP6cAGatewayThatIsAddedIsAssignedItsShare(t *testing.T) {
	const clients, connections = 3000, 4
	shares := map[string]int{}
	for range clients {
		p := newPool(Config{Gateways: []string{"a", "b"}, Connections: connections}, nil, nil)
		p.assign([]string{"a", "b"})
		p.learn([]string{"a", "b", "c", "d"})
		p.learn([]string{"a", "b", "c", "d"})
		for _, g := range p.gateways {
			shares[g.address] += g.assigned
		}
		p.close()
	}
	for _, share := range shares { // chance moves each by about 50
		if share < 2500 || share > 3500 {
			t.Fatalf("of %d connections: %v", clients*connections, shares)
		}
	}
}
