package peer

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
)

// enableResumption returns a copy of config, which can be nil, whose session tickets are valid on every node that has the same
// private key. One full handshake then saves the signatures of a client's connections to all nodes.
//
// The key of the tickets is derived from the private key, so only a holder of that key can issue or read one. A resumed TLS 1.3
// handshake still has a new key exchange, and crypto/tls checks the expiry and the authority of the ticket's certificate again.
func enableResumption(config *tls.Config) *tls.Config {
	if config == nil || len(config.Certificates) == 0 {
		return config
	}
	privateKey, err := x509.MarshalPKCS8PrivateKey(config.Certificates[0].PrivateKey)
	if err != nil {
		return config // Every handshake is a full one.
	}
	ticketKey, err := hkdf.Key(sha256.New, privateKey, nil, "lodestone peer session tickets", sha256.Size)
	if err != nil {
		return config
	}
	config = config.Clone()
	config.SessionTicketsDisabled = false
	config.SetSessionTicketKeys([][sha256.Size]byte{[sha256.Size]byte(ticketKey)})
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1) // Its key is ServerName, which all nodes share.
	return config
}
