package keelhaul

import (
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/BurntSushi/toml"
)

// Config says how to reach a cluster. Only the first three fields are needed.
type Config struct {
	// Gateways are addresses, as host:port.
	Gateways []string
	// CA is the cluster's certificate authority, as PEM.
	CA []byte
	// Token is the client's signed token.
	Token string
	// TokenFile, if set, is read for each dial, so that a fresh token needs no restart.
	// Token is used when it cannot be read.
	TokenFile string
	// Label tells apart clients that share a token. Idempotency keys are scoped to it.
	Label string
	// Connections is how many connections the client spreads its streams over. The default is 4.
	Connections int
	// Memory bounds the bytes that all transfers together buffer. The default is 256 MiB. Each
	// open upload has one block of 16 KiB besides, and each connection about 0.5 MiB of buffers.
	Memory int64
	// Timeout is how long an operation may go without progress. The default is 30 seconds. Time
	// spent waiting for the caller to read or write does not count. While a gateway says that its
	// network is full, each wait of an upload over 256 KiB may last six times as long.
	Timeout time.Duration
	// NoDiscovery keeps the client to Gateways, rather than adding those that they name.
	NoDiscovery bool

	// The file that CA came from is read for each dial, unless the program has replaced what it held.
	caFile, caAsRead string
}

const minMemory = 256 << 10

// LoadConfig reads a client.toml. An empty path stands for the file that $KEELHAUL_CONFIG names.
func LoadConfig(path string) (Config, error) {
	if path = cmp.Or(path, os.Getenv("KEELHAUL_CONFIG")); path == "" {
		return Config{}, errors.New("keelhaul: no config file is given, and KEELHAUL_CONFIG is not set")
	}
	config, err := readConfig(path)
	if err != nil {
		return Config{}, fmt.Errorf("keelhaul: %s: %w", path, err)
	}
	return config, nil
}

func readConfig(path string) (Config, error) {
	file := struct {
		Gateways         []string
		CA, Token, Label string
		TokenFile        string `toml:"token_file"`
		Connections      int
		Memory           size
		Timeout          duration
		Discover         bool
		// The Rust library's choice of record layer. This one always uses crypto/tls.
		TLSRecords string `toml:"tls_records"`
	}{Discover: true}
	// The files that it names are read again later, perhaps from another working directory.
	path, err := filepath.Abs(path)
	if err != nil {
		return Config{}, err
	}
	meta, err := toml.DecodeFile(path, &file)
	if err != nil {
		return Config{}, err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return Config{}, fmt.Errorf("unknown field %q", unknown[0].String())
	}
	if file.CA == "" {
		return Config{}, errors.New("ca is missing")
	}
	if file.CA, err = beside(path, file.CA); err != nil {
		return Config{}, err
	}
	if file.TokenFile != "" {
		if file.TokenFile, err = beside(path, file.TokenFile); err != nil {
			return Config{}, err
		}
		if file.Token, err = readToken(file.TokenFile); err != nil {
			return Config{}, err
		}
	}
	config := Config{
		Gateways: file.Gateways, Token: file.Token, TokenFile: file.TokenFile, Label: file.Label,
		Connections: file.Connections, Memory: int64(file.Memory), Timeout: time.Duration(file.Timeout),
		NoDiscovery: !file.Discover,
	}
	// In a file, zero does not stand for the default.
	written := config
	written.fillDefaults(meta.IsDefined)
	if err := written.check(); err != nil {
		return Config{}, err
	}
	config.CA, err = os.ReadFile(file.CA)
	config.caFile, config.caAsRead = file.CA, string(config.CA)
	return config, err
}

// maxTokenBytes leaves room in HELLO for a label.
const maxTokenBytes = 7 << 10

func readToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	token := strings.TrimSpace(string(text))
	if err == nil && (token == "" || len(token) > maxTokenBytes || !utf8.ValidString(token)) {
		err = fmt.Errorf("%s holds no token", path)
	}
	return token, err
}

// latestToken is what to show on the next dial.
func (c *Config) latestToken() string {
	if c.TokenFile != "" {
		if token, err := readToken(c.TokenFile); err == nil {
			return token
		}
	}
	return c.Token
}

// latestRoots is what to trust on the next dial.
func (c *Config) latestRoots(first *x509.CertPool) *x509.CertPool {
	if text, err := os.ReadFile(c.caFile); err == nil && c.caAsRead == string(c.CA) {
		if roots, err := parseRoots(text); err == nil {
			return roots
		}
	}
	return first
}

// parseRoots reads every certificate of a bundle, or fails. AppendCertsFromPEM would pass over
// those that it cannot read, as when two files were joined with no newline between.
func parseRoots(text []byte) (*x509.CertPool, error) {
	roots, found := x509.NewCertPool(), 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			certificate, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return nil, err
			}
			roots.AddCert(certificate)
			found++
		}
	}
	// Each has a first line and a last, and either shows that it is there.
	if 2*found < strings.Count(string(text), "CERTIFICATE-----") {
		return nil, errors.New("a certificate cannot be read; each must begin on a line of its own")
	}
	if found == 0 {
		return nil, errors.New("it holds no certificate")
	}
	return roots, nil
}

// beside resolves a path that the config file names.
func beside(config, path string) (string, error) {
	if strings.HasPrefix(path, "~") {
		return "", fmt.Errorf("%q begins with ~, which only a shell expands: write the whole path, or begin it with ./", path)
	}
	if filepath.IsAbs(path) {
		return path, nil
	}
	return filepath.Join(filepath.Dir(config), path), nil
}

// complete fills in the defaults, checks the result, and parses the CA.
func (c *Config) complete() (*x509.CertPool, error) {
	c.fillDefaults(func(...string) bool { return false })
	if err := c.check(); err != nil {
		return nil, err
	}
	roots, err := parseRoots(c.CA)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", cmp.Or(c.caFile, "the CA"), err)
	}
	return roots, nil
}

func (c *Config) fillDefaults(isWritten func(field ...string) bool) {
	if !isWritten("connections") {
		c.Connections = cmp.Or(c.Connections, 4)
	}
	if !isWritten("memory") {
		c.Memory = cmp.Or(c.Memory, 256<<20)
	}
	if !isWritten("timeout") {
		c.Timeout = cmp.Or(c.Timeout, 30*time.Second)
	}
}

func (c *Config) check() error {
	for _, gateway := range c.Gateways {
		if err := checkAddress(gateway); err != nil {
			return fmt.Errorf("in gateways, %w", err)
		}
	}
	switch {
	case len(c.Gateways) == 0:
		return errors.New("there are no gateways")
	case c.Connections < 1:
		return errors.New("connections must be positive")
	case c.Timeout < time.Millisecond:
		return fmt.Errorf("timeout is %v, and must be at least 1ms", c.Timeout)
	case c.Memory < minMemory:
		return fmt.Errorf("memory must be at least %d bytes", minMemory)
	}
	return nil
}
