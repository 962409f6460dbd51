package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"time"
)

// MemberName is a DNS name in the certificate that every process of a cluster presents. Members verify
// this name instead of a host name, so a machine can be added or replaced without a new certificate.
const MemberName = "member.lodestone.invalid"

const certificateLifetime = 10 * 365 * 24 * time.Hour

// KeyPair is a PEM certificate and its PEM private key.
type KeyPair struct{ Certificate, Key []byte }

// CreateAuthority returns a self-signed certificate authority.
func CreateAuthority(clusterName string) (KeyPair, error) {
	return createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Lodestone cluster " + clusterName},
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, nil)
}

// IssueMemberCertificate returns a client and server certificate for MemberName, localhost and hosts.
func IssueMemberCertificate(authority KeyPair, hosts []string) (KeyPair, error) {
	issuer, err := tls.X509KeyPair(authority.Certificate, authority.Key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("load certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: MemberName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range append([]string{MemberName, "localhost", "127.0.0.1", "::1"}, hosts...) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return createKeyPair(template, &issuer)
}

// createKeyPair signs template with issuer, or with its own key if issuer is nil.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	template.NotBefore = time.Now().Add(-24 * time.Hour) // Tolerates machines whose clocks are behind.
	template.NotAfter = time.Now().Add(certificateLifetime)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}, err
}

// LoadAuthorities reads the PEM certificates in path.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return pool, nil
}
