// Package config reads and checks a catalog member's TOML file.
package config

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"

	"github.com/BurntSushi/toml"
)

// ShardSize is the number of members in a shard. The rejoin rule relies on it.
const ShardSize = 3

// Config describes one member. README.md explains each field.
type Config struct {
	// Path is the file that this was read from.
	Path string `toml:"-"`

	Cluster string `toml:"cluster"`
	Shard   uint32 `toml:"shard"`
	Name    string `toml:"name"`
	DataDir string `toml:"data_dir"`

	ClientListen  string `toml:"client_listen"`
	PeerListen    string `toml:"peer_listen"`
	MetricsListen string `toml:"metrics_listen"`

	CA   string `toml:"ca"`
	Cert string `toml:"cert"`
	Key  string `toml:"key"`

	HeartbeatMs    int   `toml:"heartbeat_ms"`
	ElectionMs     int   `toml:"election_ms"`
	QuotaBytes     int64 `toml:"quota_bytes"`
	HistorySeconds int   `toml:"history_seconds"`
	FlushMs        int   `toml:"flush_ms"`
	Threads        int   `toml:"threads"`
	Verbose        bool  `toml:"verbose"`

	Members []Member `toml:"members"`
}

// Member is one seat in the shard. Its name is for ever; its address may change.
type Member struct {
	Name string `toml:"name"`
	Peer string `toml:"peer"`
}

// Load reads the file at path. Relative paths in it are relative to the file.
func Load(path string) (*Config, error) {
	cfg := &Config{Path: path, HeartbeatMs: 100, ElectionMs: 500, QuotaBytes: 16 << 30, HistorySeconds: 60, FlushMs: 30_000}
	if err := cfg.read(); err != nil {
		return nil, fmt.Errorf("config %s: %w", path, err)
	}
	for _, field := range []*string{&cfg.DataDir, &cfg.CA, &cfg.Cert, &cfg.Key} {
		if !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return cfg, nil
}

// Others returns the two members that are not this one.
func (c *Config) Others() []Member {
	var others []Member
	for _, member := range c.Members {
		if member.Name != c.Name {
			others = append(others, member)
		}
	}
	return others
}

var required = []string{
	"cluster", "shard", "name", "data_dir",
	"client_listen", "peer_listen", "metrics_listen", "ca", "cert", "key",
}

func (c *Config) read() error {
	meta, err := toml.DecodeFile(c.Path, c)
	if err != nil {
		return err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return fmt.Errorf("unknown field `%s`", unknown[0])
	}
	for _, field := range required {
		if !meta.IsDefined(field) {
			return fmt.Errorf("missing field `%s`", field)
		}
	}
	switch {
	case c.Cluster == "" || c.DataDir == "":
		return errors.New("`cluster` and `data_dir` must not be empty")
	case c.HeartbeatMs < 1 || c.ElectionMs < 5*c.HeartbeatMs:
		return errors.New("`heartbeat_ms` must be positive, and `election_ms` at least five times as long")
	case c.QuotaBytes < 1 || c.HistorySeconds < 1 || c.FlushMs < 1 || c.Threads < 0:
		return errors.New("`quota_bytes`, `history_seconds` and `flush_ms` must be positive, and `threads` not negative")
	}
	return c.checkMembers()
}

var dnsLabel = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

func (c *Config) checkMembers() error {
	if len(c.Members) != ShardSize {
		return fmt.Errorf("a shard has %d `members`, not %d", ShardSize, len(c.Members))
	}
	names, addresses := map[string]bool{}, map[string]bool{}
	for _, member := range c.Members {
		if !dnsLabel.MatchString(member.Name) {
			return fmt.Errorf("member name %q is not made of lower-case letters, digits and hyphens", member.Name)
		}
		if _, _, err := net.SplitHostPort(member.Peer); err != nil {
			return fmt.Errorf("`peer` of member %s: %w", member.Name, err)
		}
		if names[member.Name] || addresses[member.Peer] {
			return fmt.Errorf("member %s shares its name or address with another", member.Name)
		}
		names[member.Name], addresses[member.Peer] = true, true
	}
	if !names[c.Name] {
		return fmt.Errorf("`name` %q is not among `members`", c.Name)
	}
	return nil
}
