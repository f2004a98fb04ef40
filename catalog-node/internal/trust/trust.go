// Package trust builds a member's TLS settings. A node's certificate carries
// the DNS names <role>.keelhaul and <name>.<role>.keelhaul, and those are what
// is verified, never an address.
package trust

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"keelhaul/catalog-node/internal/config"
)

// CatalogRole is the name in every catalog member's certificate.
const CatalogRole = "catalog.keelhaul"

var clientRoles = []string{"gateway.keelhaul", "keeper.keelhaul", "storage.keelhaul", CatalogRole}

// MemberName is the name in the certificate of that member alone.
func MemberName(member string) string { return member + "." + CatalogRole }

// Trust is the cluster's CA and this member's certificate. Each handshake uses
// the latest; connections that are open already are not touched.
type Trust struct {
	cfg     *config.Config
	current atomic.Pointer[credentials]
}

type credentials struct {
	// files holds what the rest was made from: the CA, the certificate and the key.
	files     [][]byte
	authority *x509.CertPool
	own       tls.Certificate
}

// Load reads the files that cfg names, and checks that the others would accept them.
func Load(cfg *config.Config) (*Trust, error) {
	t := &Trust{cfg: cfg}
	_, err := t.reload()
	return t, err
}

// Follow takes up the files whenever they change, until ctx ends. They are
// replaced one by one, so a set that cannot be used only gets a warning.
func (t *Trust) Follow(ctx context.Context) {
	complaint := ""
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		switch changed, err := t.reload(); {
		case changed:
			slog.Info("took up new certificates")
			complaint = ""
		case err != nil && err.Error() != complaint:
			slog.Warn("keeping the old certificates", "error", err)
			complaint = err.Error()
		}
	}
}

func (t *Trust) reload() (changed bool, err error) {
	cfg, next := t.cfg, &credentials{authority: x509.NewCertPool()}
	for _, path := range []string{cfg.CA, cfg.Cert, cfg.Key} {
		file, err := os.ReadFile(path)
		if err != nil {
			return false, err
		}
		next.files = append(next.files, file)
	}
	if old := t.current.Load(); old != nil && slices.EqualFunc(old.files, next.files, bytes.Equal) {
		return false, nil
	}
	if !next.authority.AppendCertsFromPEM(next.files[0]) {
		return false, fmt.Errorf("%s holds no certificate", cfg.CA)
	}
	if next.own, err = tls.X509KeyPair(next.files[1], next.files[2]); err != nil {
		return false, fmt.Errorf("%s and %s: %w", cfg.Cert, cfg.Key, err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(next.own.Certificate...))
	for _, name := range []string{CatalogRole, MemberName(cfg.Name)} {
		if err == nil {
			err = next.verify(chain, name, x509.ExtKeyUsageServerAuth)
		}
	}
	if err != nil {
		return false, fmt.Errorf("%s: %w", cfg.Cert, err)
	}
	t.current.Store(next)
	return true, nil
}

// verify checks that the authority issued chain, for name if that is not empty.
func (c *credentials) verify(chain []*x509.Certificate, name string, usage x509.ExtKeyUsage) error {
	if len(chain) == 0 {
		return errors.New("there is no certificate")
	}
	issuers := x509.NewCertPool()
	for _, issuer := range chain[1:] {
		issuers.AddCert(issuer)
	}
	_, err := chain[0].Verify(x509.VerifyOptions{
		DNSName: name, Roots: c.authority, Intermediates: issuers, KeyUsages: []x509.ExtKeyUsage{usage},
	})
	return err
}

// ClientPort admits any of the cluster's servers.
func (t *Trust) ClientPort() *tls.Config { return t.listener(clientRoles...) }

// PeerPort admits catalog members only.
func (t *Trust) PeerPort() *tls.Config { return t.listener(CatalogRole) }

// Dial is for connecting to one member.
func (t *Trust) Dial(member string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: MemberName(member),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &t.current.Load().own, nil
		},
		// The built-in check cannot follow a change of authority, so it is made below.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return t.current.Load().verify(state.PeerCertificates, MemberName(member), x509.ExtKeyUsageServerAuth)
		},
	}
}

// Holds reports whether the other end of a verified connection has that name.
func Holds(state *tls.ConnectionState, name string) bool {
	return len(state.PeerCertificates) > 0 && slices.Contains(state.PeerCertificates[0].DNSNames, name)
}

func (t *Trust) listener(roles ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &t.current.Load().own, nil
		},
		ClientAuth: tls.RequireAnyClientCert, // Verified below, as in Dial.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.ContainsFunc(roles, func(role string) bool { return Holds(&state, role) }) {
				return fmt.Errorf("the certificate is for none of %v", roles)
			}
			return t.current.Load().verify(state.PeerCertificates, "", x509.ExtKeyUsageClientAuth)
		},
	}
}
