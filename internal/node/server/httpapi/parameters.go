package httpapi

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// parameters holds the URL parameters of a request, and the headers that can replace them.
type parameters struct {
	query            string
	database         string
	defaultFormat    string
	queryID          string
	sessionID        string
	sessionTimeout   time.Duration
	checksSession    bool
	closesSession    bool
	compress         bool // The response is in checksummed frames.
	decompress       bool // The body is.
	protocolRevision int
	values           map[string]string // For {name:Type}.
	settings         map[string]string
}

func parseParameters(r *http.Request) (*parameters, error) {
	// Clients leave the semicolon that ends a statement unescaped, and net/url refuses it.
	values, err := url.ParseQuery(strings.ReplaceAll(r.URL.RawQuery, ";", "%3B"))
	if err != nil {
		return nil, errcode.New(errcode.BadArguments, "cannot parse the URL parameters: %w", err)
	}
	p := &parameters{sessionTimeout: defaultSessionTimeout, values: map[string]string{}, settings: map[string]string{}}
	for name, list := range values {
		if err := p.set(name, list[len(list)-1]); err != nil {
			return nil, errcode.New(errcode.BadArguments, "URL parameter %s: %w", name, err)
		}
	}
	p.database = cmp.Or(p.database, r.Header.Get(httpwire.HeaderDatabase))
	p.defaultFormat = cmp.Or(p.defaultFormat, r.Header.Get(httpwire.HeaderFormat), "TabSeparated")
	p.queryID = cmp.Or(p.queryID, r.Header.Get(httpwire.HeaderQueryID))
	if len(p.queryID) > maxIdentifierBytes || len(p.sessionID) > maxIdentifierBytes {
		return nil, errcode.New(errcode.BadArguments, "query_id and session_id can have at most %d bytes", maxIdentifierBytes)
	}
	return p, nil
}

func (p *parameters) set(name, value string) (err error) {
	switch name {
	case "query":
		p.query = value
	case "database":
		p.database = value
	case "default_format":
		p.defaultFormat = value
	case "query_id":
		p.queryID = value
	case "session_id":
		p.sessionID = value
	case "session_timeout":
		var seconds uint64
		seconds, err = strconv.ParseUint(value, 10, 32)
		p.sessionTimeout = min(time.Duration(seconds)*time.Second, maxSessionTimeout)
	case "session_check":
		p.checksSession, err = strconv.ParseBool(value)
	case "close_session":
		p.closesSession, err = strconv.ParseBool(value)
	case "compress":
		p.compress, err = strconv.ParseBool(value)
	case "decompress":
		p.decompress, err = strconv.ParseBool(value)
	case "client_protocol_version":
		p.protocolRevision, err = strconv.Atoi(value)
	case "user", "password": // The authenticator reads them.
	case "buffer_size":
		p.settings["http_response_buffer_size"] = value
	case "quota_key", "stacktrace": // They cannot change a result.
	default:
		if parameterName, ok := strings.CutPrefix(name, "param_"); ok {
			p.values[parameterName] = value
		} else {
			p.settings[name] = value
		}
	}
	return err
}

// applySettings sets the URL parameters that are settings.
func (p *parameters) applySettings(target *settings.Settings) error {
	for name, value := range p.settings {
		if err := target.Set(name, value); err != nil {
			return err
		}
	}
	return nil
}
