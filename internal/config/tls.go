package config

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"slices"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/durable"
)

// AuthorityKeyFileName holds the key of a generated certificate authority. No process reads it.
const AuthorityKeyFileName = "ca.key"

// TLS names the certificates of a cluster. With it, all traffic between processes uses mutual TLS.
type TLS struct {
	CAFile          string `toml:"ca_file"`
	CertificateFile string `toml:"certificate_file"`
	KeyFile         string `toml:"key_file"`
	// PlaintextClients keeps the HTTP and native ports without TLS. Passwords are still required.
	PlaintextClients bool `toml:"plaintext_clients"`
	// The public certificate, if set, is presented to clients instead of the member certificate.
	PublicCertificateFile string `toml:"public_certificate_file,omitempty"`
	PublicKeyFile         string `toml:"public_key_file,omitempty"`
}

// LoadMemberTLS returns the settings for both ends of a connection between processes, or nil without TLS.
func (c *Config) LoadMemberTLS() (*tls.Config, error) {
	if c.TLS == nil {
		return nil, nil
	}
	authorities, err := auth.LoadAuthorities(c.ResolvePath(c.TLS.CAFile))
	if err != nil {
		return nil, fmt.Errorf("tls.ca_file: %w", err)
	}
	certificate, err := tls.LoadX509KeyPair(c.ResolvePath(c.TLS.CertificateFile), c.ResolvePath(c.TLS.KeyFile))
	if err != nil {
		return nil, fmt.Errorf("tls.certificate_file and tls.key_file: %w", err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      authorities,
		ServerName:   auth.MemberName,
		ClientCAs:    authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Only package peer resumes sessions, with keys of its own. Small first records only add system calls.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// HasClientTLS reports whether the HTTP and native ports use TLS.
func (c *Config) HasClientTLS() bool { return c.TLS != nil && !c.TLS.PlaintextClients }

// LoadPublicTLS returns the settings of the HTTP and native listeners, or nil if they use no TLS.
func (c *Config) LoadPublicTLS() (*tls.Config, error) {
	if !c.HasClientTLS() {
		return nil, nil
	}
	key, certificateFile, keyFile := "tls.certificate_file", c.TLS.CertificateFile, c.TLS.KeyFile
	if c.TLS.PublicCertificateFile != "" {
		key, certificateFile, keyFile = "tls.public_certificate_file", c.TLS.PublicCertificateFile, c.TLS.PublicKeyFile
	}
	certificate, err := tls.LoadX509KeyPair(c.ResolvePath(certificateFile), c.ResolvePath(keyFile))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}}, nil
}

// LoadClientTLS returns the settings of a client of the HTTP and native ports, or nil if they use no TLS.
func (c *Config) LoadClientTLS() (*tls.Config, error) {
	if !c.HasClientTLS() {
		return nil, nil
	}
	if c.TLS.PublicCertificateFile != "" {
		return &tls.Config{MinVersion: tls.VersionTLS12}, nil
	}
	authorities, err := auth.LoadAuthorities(c.ResolvePath(c.TLS.CAFile))
	if err != nil {
		return nil, fmt.Errorf("tls.ca_file: %w", err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: authorities, ServerName: auth.MemberName}, nil
}

// GenerateCertificates writes a new authority and a member certificate beside the cluster file, and sets TLS.
func (c *Config) GenerateCertificates() error {
	authority, err := auth.CreateAuthority(c.ClusterName)
	if err != nil {
		return err
	}
	c.TLS = &TLS{CAFile: "ca.crt", CertificateFile: "member.crt", KeyFile: "member.key"}
	if err := c.writeKeyPair(authority, c.TLS.CAFile, AuthorityKeyFileName); err != nil {
		return err
	}
	return c.RenewCertificate()
}

// RenewCertificate replaces the member certificate with one that lists the current hosts.
func (c *Config) RenewCertificate() error {
	if c.TLS == nil {
		return errors.New("tls: the configuration has no certificate to renew")
	}
	certificate, certificateErr := os.ReadFile(c.ResolvePath(c.TLS.CAFile))
	key, keyErr := os.ReadFile(c.ResolvePath(AuthorityKeyFileName))
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return fmt.Errorf("read certificate authority: %w", err)
	}
	var hosts []string
	for _, node := range c.Nodes {
		hosts = append(hosts, node.Host)
	}
	for _, coordinator := range c.Coordinators {
		hosts = append(hosts, coordinator.Host)
	}
	slices.Sort(hosts)
	member, err := auth.IssueMemberCertificate(auth.KeyPair{Certificate: certificate, Key: key}, slices.Compact(hosts))
	if err != nil {
		return err
	}
	return c.writeKeyPair(member, c.TLS.CertificateFile, c.TLS.KeyFile)
}

func (c *Config) writeKeyPair(pair auth.KeyPair, certificateFile, keyFile string) error {
	return errors.Join(durable.WriteLocalFile(c.ResolvePath(certificateFile), pair.Certificate, 0o644),
		durable.WriteLocalFile(c.ResolvePath(keyFile), pair.Key, 0o600))
}

// The users that GenerateUsers creates.
const (
	AdminUserName  = "admin"
	WriterUserName = "writer"
	ReaderUserName = "reader"
)

// GenerateUsers sets Users to one user of each role, and writes each random password to a file beside
// the cluster file. GetPasswordPath returns its path.
func (c *Config) GenerateUsers() error {
	c.Users = []auth.Account{{Name: AdminUserName, Role: auth.Admin}, {Name: WriterUserName, Role: auth.ReadWrite}, {Name: ReaderUserName, Role: auth.ReadOnly}}
	for index := range c.Users {
		password := rand.Text()
		hash, err := auth.HashPassword(password)
		if err != nil {
			return err
		}
		c.Users[index].PasswordHash = hash
		if err := durable.WriteLocalFile(c.GetPasswordPath(c.Users[index].Name), []byte(password), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// GetPasswordPath returns the file to which GenerateUsers writes the password of a user.
func (c *Config) GetPasswordPath(userName string) string {
	return c.ResolvePath(userName + ".password")
}
