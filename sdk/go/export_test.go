package keelhaul

import (
	"context"
	"net"
)

// PartUnit lets a small body have several parts.
const PartUnit = 1 << 20

func init() { partUnit = PartUnit }

// Addresses returns where the client's connections lead.
func (c *Client) Addresses() (addresses []string) {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	for _, conn := range c.pool.open {
		if conn.State().Usable && conn.spareFor != detouring {
			addresses = append(addresses, conn.gateway.address)
		}
	}
	return addresses
}

// ConnectBy takes the place of TCP, in a client that has not been used yet.
func (c *Client) ConnectBy(socket func(context.Context, string) (net.Conn, error)) {
	c.pool.socket = socket
}

// ShedAsIfStalled does to a follower that has rested what a shortage of memory does.
func (f *Follower) ShedAsIfStalled() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.drop()
	f.rest()
}

// KnownGateways is how many the client could dial.
func (c *Client) KnownGateways() int {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	return len(c.pool.gateways)
}
