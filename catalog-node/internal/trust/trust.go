// Package trust builds a member's TLS settings. A node's certificate carries
// the DNS names <role>.keelhaul and <name>.<role>.keelhaul, and those are what
// is verified, never an address.
package trust

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"slices"

	"keelhaul/catalog-node/internal/config"
)

// CatalogRole is the name in every catalog member's certificate.
const CatalogRole = "catalog.keelhaul"

var clientRoles = []string{"gateway.keelhaul", "keeper.keelhaul", "storage.keelhaul", CatalogRole}

// MemberName is the name in the certificate of that member alone.
func MemberName(member string) string { return member + "." + CatalogRole }

// Trust is the cluster's CA and this member's certificate.
type Trust struct {
	authority *x509.CertPool
	own       tls.Certificate
}

// Load reads the files that cfg names, and checks that the others would accept them.
func Load(cfg *config.Config) (*Trust, error) {
	pem, err := os.ReadFile(cfg.CA)
	if err != nil {
		return nil, err
	}
	t := &Trust{authority: x509.NewCertPool()}
	if !t.authority.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate", cfg.CA)
	}
	if t.own, err = tls.LoadX509KeyPair(cfg.Cert, cfg.Key); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", cfg.Cert, cfg.Key, err)
	}
	chain := x509.NewCertPool()
	for _, der := range t.own.Certificate[1:] {
		if issuer, err := x509.ParseCertificate(der); err == nil {
			chain.AddCert(issuer)
		}
	}
	for _, name := range []string{CatalogRole, MemberName(cfg.Name)} {
		options := x509.VerifyOptions{DNSName: name, Roots: t.authority, Intermediates: chain}
		if _, err := t.own.Leaf.Verify(options); err != nil {
			return nil, fmt.Errorf("%s: %w", cfg.Cert, err)
		}
	}
	return t, nil
}

// ClientPort admits any of the cluster's servers.
func (t *Trust) ClientPort() *tls.Config { return t.listener(clientRoles...) }

// PeerPort admits catalog members only.
func (t *Trust) PeerPort() *tls.Config { return t.listener(CatalogRole) }

// Dial is for connecting to one member.
func (t *Trust) Dial(member string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{t.own},
		RootCAs:      t.authority,
		ServerName:   MemberName(member),
	}
}

// Holds reports whether the other end of a verified connection has that name.
func Holds(state *tls.ConnectionState, name string) bool {
	return len(state.PeerCertificates) > 0 && slices.Contains(state.PeerCertificates[0].DNSNames, name)
}

func (t *Trust) listener(roles ...string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{t.own},
		ClientCAs:    t.authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if slices.ContainsFunc(roles, func(role string) bool { return Holds(&state, role) }) {
				return nil
			}
			return fmt.Errorf("the certificate is for none of %v", roles)
		},
	}
}
