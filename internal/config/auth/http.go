package auth

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
)

// AuthenticateRequest refuses requests that a web page of another origin caused, and then checks the
// credentials: the headers X-ClickHouse-User and X-ClickHouse-Key, basic authentication, or the URL
// parameters user and password, in that order. It does not read the body. Every HTTP endpoint that
// reveals or changes anything calls it.
func (a *Authenticator) AuthenticateRequest(request *http.Request) (User, error) {
	if err := a.checkOrigin(request); err != nil {
		return User{}, err
	}
	name, password := request.Header.Get(httpwire.HeaderUser), request.Header.Get(httpwire.HeaderKey)
	if name == "" && password == "" {
		var hasBasic bool
		if name, password, hasBasic = request.BasicAuth(); !hasBasic {
			parameters := request.URL.Query()
			name, password = parameters.Get("user"), parameters.Get("password")
		}
	}
	return a.Authenticate(request.Context(), request.RemoteAddr, name, password)
}

// checkOrigin uses headers that browsers set and scripts cannot change. It covers GET too, because a
// query in a URL can be expensive. Only a link to a page without parameters may come from another site.
func (a *Authenticator) checkOrigin(request *http.Request) error {
	// With DNS rebinding the browser treats the node as the page's own origin, but Host names the page.
	if a.IsOpen() && request.Host != "" && !IsLoopback(request.Host) {
		return errcode.New(errcode.AccessDenied, "header Host is %.100q, but a node without users only answers to localhost and loopback addresses", request.Host)
	}
	site := request.Header.Get("Sec-Fetch-Site")
	isLink := request.Method == http.MethodGet && request.URL.RawQuery == "" && request.Header.Get("Sec-Fetch-Dest") == "document"
	if site != "" && site != "same-origin" && site != "none" && !isLink {
		return errcode.New(errcode.AccessDenied, "cross-origin browser request refused: header Sec-Fetch-Site is %.100q", site)
	}
	if origin := request.Header.Get("Origin"); origin != "" && site == "" {
		if parsed, err := url.Parse(origin); err != nil || parsed.Host != request.Host {
			return errcode.New(errcode.AccessDenied, "cross-origin browser request refused: header Origin is %.100q", origin)
		}
	}
	return nil
}

// IsLoopback reports whether address, with or without a port, is localhost or a loopback IP address.
// It resolves no names.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	parsed, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && parsed.IsLoopback()
}
