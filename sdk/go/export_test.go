package keelhaul

// PartUnit lets a small body have several parts.
const PartUnit = 1 << 20

func init() { partUnit = PartUnit }

// Addresses returns where the client's connections lead.
func (c *Client) Addresses() (addresses []string) {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	for _, conn := range c.pool.open {
		if conn.State().Usable {
			addresses = append(addresses, conn.gateway.address)
		}
	}
	return addresses
}
